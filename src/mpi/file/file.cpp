// What a file's mode allows, its hints, and its error handler.
#include "mpi/file/file.hpp"

#include <charconv>

#include "mpi/binding/api.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/owner.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi::file {
namespace {

// A hint that makes no sense is ignored.
void adopt_number(const Info& info, const char* key, std::int64_t& value, std::int64_t least,
                  std::int64_t most) {
  const std::string_view text = info.get(key).value_or("");
  std::int64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  if (number > 0) value = std::clamp(number, least, most);
}

ErrhandlerSlot& errhandler_of(MPI_File handle) {
  return handle == MPI_FILE_NULL ? default_errhandler() : files.get(handle).errhandler;
}

}  // namespace

void Hints::adopt(const Info& info) {
  if (const auto value = info.get("collective_buffering")) merges = value != "false";
  adopt_number(info, "cb_buffer_size", chunk_bytes, 64, 256 << 20);
  adopt_number(info, "cb_nodes", most_mergers, 1, 1 << 20);
}

void File::require_readable() const {
  if ((mode & MPI_MODE_WRONLY) != 0) throw Error(MPI_ERR_ACCESS, "{} is open only to write", name);
}

void File::require_writable() const {
  refuse_if_known_replaced();
  if ((mode & MPI_MODE_RDONLY) != 0)
    throw Error(MPI_ERR_READ_ONLY, "{} is open only to read", name);
}

void File::require_seekable() const {
  if ((mode & MPI_MODE_SEQUENTIAL) != 0) {
    throw Error(MPI_ERR_UNSUPPORTED_OPERATION, "{} was opened with MPI_MODE_SEQUENTIAL", name);
  }
}

void File::refuse_for_local_locks(const char* what) {
  storage->throw_aloud(Error(MPI_ERR_UNSUPPORTED_OPERATION,
                             "{} needs fcntl locks that hold between machines, which {} lacks; on "
                             "Lustre, mount with flock and not localflock",
                             what, name));
}

void File::await_earlier_holders() {
  if (holds_window_lock()) await_writers(*storage, {0, Walk::kBeyond});
}

std::int64_t File::size() {
  await_earlier_holders();
  return size_now();
}

std::int64_t File::size_now() {
  const Guard::Use use = storage->is_readable() ? Guard::Use::kRead : Guard::Use::kWrite;
  const Guard::Need need = need_of_locks();
  // On NFS any lock refreshes the size.
  const Guard guard(*storage, {0, need == Guard::Need::kNone ? 1 : Walk::kBeyond}, use, need);
  return storage->size();
}

void File::drain() {
  for (const auto& entry : std::exchange(pending, {})) {
    if (const RequestPtr request = entry.lock()) port::wait_until([&] { return request->check(); });
  }
}

void File::end_merges() {
  if (!merges_over) merges_over.emplace().start(*comm, kRecoverySeries, comm->everyone, {});
}

Guard::Use use_for_change() {
  return is_confirmed(window_hold()) ? Guard::Use::kFencedWrite : Guard::Use::kWrite;
}

File& begin_call(MPI_File handle) {
  message::begin_call();
  port::poll();  // a program may poll the file while others wait for its nonblocking call
  return files.get(handle);
}

ErrhandlerSlot& default_errhandler() {
  static auto& slot = *new ErrhandlerSlot(ErrhandlerSlot::returning());
  return slot;
}

Owner owner_of(MPI_File handle) {
  return files.find(handle) != nullptr ? files.share(handle) : nullptr;
}

HandlerCall raise(const Owner& owner, const Error& error) {
  if (phase != Phase::kRunning) return raise_unattached(error);
  return owner ? owner->errhandler.raise(owner->handle, error)
               : default_errhandler().raise(MPI_FILE_NULL, error);
}

}  // namespace tidelock::mpi::file

namespace tidelock::api {

using mpi::file::errhandler_of;

void File_set_errhandler(MPI_File file, MPI_Errhandler errhandler) {
  errhandler_of(file).set(file, errhandler);
}

void File_get_errhandler(MPI_File file, MPI_Errhandler* errhandler) {
  *errhandler = errhandler_of(file).get();
}

void File_call_errhandler(MPI_File fh, int errorcode) {
  errhandler_of(fh);
  mpi::throw_for_program(errorcode);
}

}  // namespace tidelock::api
