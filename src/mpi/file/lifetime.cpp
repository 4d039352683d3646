// Opening, flushing, resizing, closing and deleting files.
#include <fcntl.h>
#include <sys/random.h>

#include <bit>
#include <charconv>
#include <filesystem>
#include <map>
#include <numeric>

#include "base/clock.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/file/file.hpp"
#include "mpi/file/first_error.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/names.hpp"
#include "mpi/file/others_locks.hpp"
#include "mpi/file/revoked_close.hpp"
#include "mpi/file/turns.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi::file {
namespace {

// Programs written for ROMIO may name their file system. The program may change directory later.
std::string path_of(std::string_view name) {
  for (const std::string_view prefix : {"ufs:", "nfs:", "lustre:", "gpfs:", "xfs:", "panfs:"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  if (name.empty()) throw Error(MPI_ERR_BAD_FILE, "the file's name is empty");
  std::error_code no_directory;
  const std::filesystem::path path = std::filesystem::absolute(name, no_directory);
  return no_directory ? std::string(name) : path.string();
}

int flags_of(int mode) {
  constexpr int kAccess = MPI_MODE_RDONLY | MPI_MODE_RDWR | MPI_MODE_WRONLY;
  constexpr int kKnown = kAccess | MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_DELETE_ON_CLOSE |
                         MPI_MODE_UNIQUE_OPEN | MPI_MODE_SEQUENTIAL | MPI_MODE_APPEND;
  const auto has = [&](int bits) { return (mode & bits) != 0; };
  if (has(~kKnown) || !std::has_single_bit<unsigned>(mode & kAccess) ||
      (has(MPI_MODE_RDONLY) && has(MPI_MODE_CREATE | MPI_MODE_EXCL)) ||
      (has(MPI_MODE_RDWR) && has(MPI_MODE_SEQUENTIAL))) {
    throw Error(MPI_ERR_AMODE, "{:#x} is not a possible access mode", mode);
  }
  return (has(MPI_MODE_WRONLY) ? O_WRONLY : O_RDONLY) | (has(MPI_MODE_RDWR) ? O_RDWR : 0) |
         (has(MPI_MODE_CREATE) ? O_CREAT : 0) |
         (has(MPI_MODE_CREATE) && has(MPI_MODE_EXCL) ? O_EXCL : 0);
}

int permissions_in(const Info& info) {
  const std::string_view text = info.get("file_perm").value_or("");
  int permissions = 0666;
  std::from_chars(text.data(), text.data() + text.size(), permissions, 8);
  return permissions & 0777;
}

// Every machine's first rank, then every machine's second, and so on.
std::vector<int> order_mergers(const Group& group) {
  std::map<MachineId, int> seen;
  std::vector<int> places(group.size());
  for (int rank = 0; rank < group.size(); ++rank) {
    places[rank] = seen[port::machine_of(group.job_rank(rank))]++;
  }
  std::vector<int> ranks(group.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, {}, [&](int rank) { return places[rank]; });
  return ranks;
}

Patience patience_of(const Comm& comm) {
  return ends_job(comm.errhandler) ? Patience::kEndless : Patience::kBounded;
}

// What rank 0 tells the others, once it has opened the file.
struct Start {
  FirstError first_error;
  int mode;
  std::uint64_t token = 0;
  MPI_Offset pointer = 0;
  bool has_pointer_file = false;
  bool has_beacon = false;
  bool has_local_beacon = false;
  bool has_pointer_beacon = false;
};

// What a rank finds amiss once it has opened the file too.
struct Findings {
  Findings operator|(const Findings& other) const {
    return {in_doubt || other.in_doubt, misses_beacon || other.misses_beacon,
            misses_pointer_beacon || other.misses_pointer_beacon};
  }

  bool in_doubt = false;  // whether it is rank 0's file
  bool misses_beacon = false;
  bool misses_pointer_beacon = false;
};

enum class Likeness : std::uint8_t { kSame, kUnknown, kCopy };

// Not every file system shows one machine another's locks, and a file may have names in several
// folders, so either sign of the same file will do.
Likeness likeness_of(const File& file, const Start& first) {
  const Storage& storage = *file.storage;
  if (!storage.is_regular() || Beacon::shows_in(storage, first.token)) return Likeness::kSame;
  if ((first.has_local_beacon && storage.is_local()) ||
      (first.has_pointer_file && file.shared_pointer.is_missing())) {
    return Likeness::kCopy;
  }
  return file.shared_pointer.is_beside(storage) ? Likeness::kSame : Likeness::kUnknown;
}

[[noreturn]] void refuse_copy(const Storage& storage) {
  throw Error(MPI_ERR_NOT_SAME, "{} is not the file that rank 0 opened, so it cannot be written",
              storage.path());
}

// Collective. The last resort, which whoever may write a file has: rank 0 gives it a new time of
// change, which a copy does not get. Other jobs may be changing it too.
void refuse_untouched(Comm& comm, const Storage& storage, bool in_doubt) {
  const bool first = comm.rank() == 0;
  Time mine{};
  const auto look = [&](bool looks) {
    together(comm, [&] {
      if (looks) mine = storage.modified();
    });
  };
  if (first) storage.touch();
  look(first);
  const Time before = collective::bcast_value(comm, mine, 0);
  look(in_doubt);
  look(first);
  const Time after = collective::bcast_value(comm, mine, 0);
  together(comm, [&] {
    if (in_doubt && (mine < before || mine > after)) refuse_copy(storage);
  });
}

// What all ranks know before rank 0 makes any file.
struct Outset {
  Outset operator|(const Outset& other) const {
    return {token | other.token, std::max(hold, other.hold)};
  }

  std::uint64_t token = 0;  // rank 0's
  Hold hold = Hold::kNone;  // the highest of any rank
};

// Rank 0 goes first, so that it alone creates the file.
void open_everywhere(File& file, MPI_Info info) {
  Comm& comm = *file.comm;
  Start first{FirstError(comm), file.mode};
  std::optional<Beacon> beacon;
  std::optional<Beacon> pointer_beacon;
  const std::optional<Storage>& pointer_file = file.shared_pointer.file();
  const auto open = [&](int mask) {
    file.hints.adopt(info_of(info));
    file.storage.emplace(path_of(file.name), flags_of(file.mode) & mask,
                         permissions_in(info_of(info)), patience_of(comm));
    if (comm.size() == 1) return;
    file.shared_pointer.open(*file.storage, first.token, comm.rank() == 0 ? O_CREAT : 0,
                             comm.size());
    note_windows_for(file);
  };
  const bool creates = comm.rank() == 0 && (file.mode & MPI_MODE_CREATE) != 0;
  together(comm, [&] {
    if ((file.mode & MPI_MODE_CREATE) != 0) refuse_if_known_replaced();
    await_name(path_of(file.name), patience_of(comm));
  });
  if (comm.rank() == 0) std::ignore = getrandom(&first.token, sizeof first.token, 0);
  const Outset outset =
      collective::allreduce_value(comm, Outset{first.token, window_hold()}, std::bit_or());
  if (comm.rank() != 0) file.shared_pointer.expect(path_of(file.name), outset.token);
  if (is_confirmed(outset.hold)) {
    change_in_turns(
        comm, creates, [&] { return lock_for_creation(path_of(file.name), patience_of(comm)); },
        [&] { open(~0); });
  }
  if (comm.rank() == 0) {
    first.first_error.attempt([&] {
      if (!file.storage) open(~0);
      if ((file.mode & MPI_MODE_APPEND) != 0) {
        if (outset.hold != Hold::kNone) await_writers(*file.storage, {0, Walk::kBeyond});
        first.pointer = file.size_now();
      }
      if (comm.size() == 1) return;
      first.has_pointer_file = pointer_file.has_value();
      first.has_beacon = beacon.emplace(*file.storage, first.token).lit();
      first.has_local_beacon = first.has_beacon && file.storage->is_local();
      first.has_pointer_beacon =
          pointer_file && pointer_beacon.emplace(*pointer_file, first.token).lit();
    });
  }
  first = collective::bcast_value(comm, first, 0);
  first.first_error.throw_if_bad(comm);
  const bool writes = (file.mode & MPI_MODE_RDONLY) == 0;
  Findings own;
  together(comm, [&] {
    if (file.mode != first.mode) throw Error(MPI_ERR_NOT_SAME, "the access mode is not rank 0's");
    if (comm.rank() == 0) return;
    // A rank that made a file of its own, on a disk that is not shared, would lose its data there.
    if ((file.mode & MPI_MODE_CREATE) != 0) refresh_folder_of(path_of(file.name));
    open(~(O_CREAT | O_EXCL));
    own.misses_beacon = first.has_beacon && file.storage->is_regular() &&
                        !Beacon::shows_in(*file.storage, first.token);
    own.misses_pointer_beacon =
        first.has_pointer_beacon && pointer_file && !Beacon::shows_in(*pointer_file, first.token);
    const Likeness likeness = likeness_of(file, first);
    if (writes && likeness == Likeness::kCopy) refuse_copy(*file.storage);
    own.in_doubt = likeness != Likeness::kSame;
  });
  const Findings any = collective::allreduce_value(comm, own, std::bit_or());
  file.is_copy = own.in_doubt && !writes;
  file.locks_are_local = writes && any.misses_beacon;
  file.pointer_locks_are_local = any.misses_pointer_beacon;
  if (writes && any.in_doubt) refuse_untouched(comm, *file.storage, own.in_doubt);
  file.pointer.set(first.pointer);
  file.shared_pointer.start_at(first.pointer);
}

struct Settled {
  bool is_first = false;  // of the survivors, and so the one to clean up
  bool any_said = false;  // unknown, and so false, if the file is revoked
  bool is_revoked = false;
  std::optional<Error> upset;  // a revocation, or the absence of a rank
  Member lowest_voter = 0;     // unlike `is_first`, the same at all. Zero if the file is revoked
};

// A collective that fails may do so at only some ranks. This ends alike at every survivor, unless
// the file is revoked.
Settled settle(Comm& comm, FirstError& first_error, bool says = false, Held* held = nullptr) {
  constexpr std::uint64_t kGood = 1;
  constexpr std::uint64_t kSilent = 2;
  Agreement agreement;
  agreement.start(comm, kCreationSeries, comm.everyone,
                  {.flags = (first_error.good() ? kGood : 0) | (says ? 0 : kSilent)});
  if (const Time began = read_clock(); held != nullptr) {
    port::wait_until([&] { return agreement.done() || must_let_go(*comm.group, began); });
    if (!agreement.done()) held->reset();
  }
  agreement.wait_until_done();
  const Ballot& outcome = agreement.decision;
  const Error* error = agreement.error();
  const std::optional<Error> upset = error != nullptr ? *error : absence(outcome, *comm.group);
  if (upset) {
    first_error.note(*upset);
    if (error != nullptr && error->error_class() != MPIX_ERR_REVOKED) return {};
  } else if ((outcome.flags & kGood) == 0) {
    first_error.note(Error(MPI_ERR_IO, "the call failed at another rank"));
  }
  int first = 0;
  while (first < comm.rank() && port::failed(comm.group->job_rank(first))) ++first;
  const bool is_revoked = error != nullptr;
  Member voter = 0;
  while (!is_revoked && std::ranges::binary_search(outcome.failed, voter)) ++voter;
  return {first == comm.rank(), !is_revoked && (outcome.flags & kSilent) == 0, is_revoked, upset,
          voter};
}

void close_everywhere(File& file) {
  Comm& comm = *file.comm;
  const bool deletes = (file.mode & MPI_MODE_DELETE_ON_CLOSE) != 0;
  file.drain();
  const std::optional<Identity> identity = file.storage->identity();
  const Deletion deletion(file.storage->path(), file.storage->patience(), identity);
  FirstError first_error(comm);
  first_error.attempt([&] {
    if (!deletes) file.storage->sync();
    file.storage->close();
  });
  close_idle_probes(identity);
  try {
    first_error.share(comm);
  } catch (const Error& error) {
    first_error.note(error);
  }
  const bool fenced = is_confirmed(window_hold());
  auto [last_out, any_fenced, revoked, upset, deleter] = settle(comm, first_error, fenced);
  if (last_out) file.shared_pointer.remove_name();
  if (!deletes) return first_error.throw_if_bad(comm);
  // Another handle on the same file may have deleted it.
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (const Error& error) {
      if (error.error_class() != MPI_ERR_NO_SUCH_FILE) first_error.note(error);
    }
  };
  if (any_fenced && first_error.good()) {
    attempt([&] { deletion.run_for(comm); });
    const Settled after = settle(comm, first_error, fenced);
    last_out = after.is_first && !comm.failed().empty();
    any_fenced = after.any_said;  // the only holder may have died
    revoked = after.is_revoked;
    deleter = after.lowest_voter;
    if (first_error.good()) return;
  }
  // If the rank that was to delete dies first, the next takes over.
  while (true) {
    if (revoked) {
      attempt([&] { delete_if_unguarded(file, deletion); });
    } else if (any_fenced) {  // a turn again, by agreements, which outlive a death
      Held held;
      if (last_out) attempt([&] { held = deletion.lock(); });
      settle(comm, first_error, false, held ? &held : nullptr);
      FirstError loss(comm);
      loss.attempt(refuse_if_replaced);
      const Settled lost = settle(comm, first_error, !loss.good(), held ? &held : nullptr);
      if (held && lost.is_first && !lost.any_said && !lost.is_revoked)
        attempt([&] { deletion.remove(); });
    } else if (last_out) {
      attempt([&] { deletion.run_alone(); });
    }
    const Settled after = settle(comm, first_error, fenced);
    if (after.lowest_voter <= std::exchange(deleter, after.lowest_voter)) break;
    last_out = after.is_first;
    any_fenced = after.any_said;
    if (last_out) file.shared_pointer.remove_name();
  }
  first_error.throw_if_bad(comm);
}

// Rank 0 waits for the others' earlier writes, and they wait for it.
void change_size(MPI_File handle, MPI_Offset size, void (Storage::*change)(std::int64_t)) {
  File& file = begin_call(handle);
  Comm& comm = *file.comm;
  file.drain();
  require_same(comm, size, "sizes");
  if (size < 0) throw Error(MPI_ERR_ARG, "size {} is negative", size);
  const Guard::Use use = collective::allreduce_value(comm, use_for_change(), std::ranges::max);
  const Guard::Need need = file.need_of_locks();
  const bool takes_lock = use == Guard::Use::kFencedWrite || need != Guard::Need::kNone;
  together(comm, [&] {
    file.require_writable();
    file.require_seekable();
    if (!takes_lock) file.await_earlier_holders();
  });
  const auto apply = [&] {
    if (comm.rank() == 0) (*file.storage.*change)(size);
  };
  if (!takes_lock) return together(comm, apply);
  const auto lock = [&] {
    return std::make_shared<Guard>(*file.storage, ByteSpan{0, Walk::kBeyond}, use, need);
  };
  change_in_turns(comm, comm.rank() == 0, lock, apply);
}

}  // namespace
}  // namespace tidelock::mpi::file

namespace tidelock::api {

using namespace mpi;
using namespace mpi::file;  // NOLINT(google-build-using-namespace)

void File_open(MPI_Comm comm, const char* filename, int amode, MPI_Info info, MPI_File* fh) {
  *fh = MPI_FILE_NULL;
  const auto file = std::make_shared<File>();
  message::begin_call();
  answer_for_own_locks();
  const ContextId parent = intracomm_of(comm).context;
  file->comm = duplicate(intracomm_of(comm));
  file->revocation.emplace(parent, file->comm->context);
  file->name = filename;
  file->mode = amode;
  FirstError first_error(*file->comm);
  first_error.attempt([&] { open_everywhere(*file, info); });
  // On a network, an open file that has no name may be lost to the other machines.
  const Settled remote = settle(*file->comm, first_error, file->shared_pointer.is_remote());
  if (remote.is_first && !(remote.any_said && first_error.good()))
    file->shared_pointer.remove_name();
  // The signs by which the others know rank 0's file go with that rank.
  if (remote.upset && first_error.error_class() == MPI_ERR_NOT_SAME) throw Error(*remote.upset);
  first_error.throw_if_bad(*file->comm);
  file->errhandler = default_errhandler();
  file->mergers = order_mergers(*file->comm->group);
  file->view = std::make_shared<View>(0, datatype_of(MPI_BYTE), datatype_of(MPI_BYTE), "native");
  *fh = file->handle = files.insert(file);
}

// The handle ends even if the call fails.
void File_close(MPI_File* fh) {
  message::begin_call();
  const std::shared_ptr<File> file = files.erase(*fh);
  *fh = MPI_FILE_NULL;
  close_everywhere(*file);
}

void File_delete(const char* filename, MPI_Info info) {
  info_of(info);
  message::begin_call();
  Deletion(path_of(filename), patience_of(comm_of(MPI_COMM_WORLD))).run_alone();
}

void File_sync(MPI_File fh) {
  File& file = begin_call(fh);
  file.drain();
  together(*file.comm, [&] { file.storage->sync(); });
}

void File_set_size(MPI_File fh, MPI_Offset size) { change_size(fh, size, &Storage::resize); }

void File_preallocate(MPI_File fh, MPI_Offset size) { change_size(fh, size, &Storage::reserve); }

void File_get_size(MPI_File fh, MPI_Offset* size) { *size = begin_call(fh).size(); }

}  // namespace tidelock::api
