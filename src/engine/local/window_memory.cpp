#include "engine/local/window_memory.hpp"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <climits>
#include <utility>

#include "base/memory_limits.hpp"
#include "base/proc.hpp"
#include "data/strided.hpp"

namespace tidelock::engine {
namespace {

// The kernel pins pages anew for each remote piece, which costs more than reading this much. It is
// less than a page, so a gap never has a page of its own, which might not be mapped.
constexpr std::size_t kWidestGap = 2048;

// Costs, in units of what a system call takes for one more block.
constexpr std::int64_t kPerCall = 3;
constexpr std::int64_t kToReachOwner = 24;
constexpr std::int64_t kBytesPerUnit = 4096;  // of the second copy that a delegation needs
// After so many by system calls, the owner may have come into MPI.
constexpr std::int64_t kBlocksPerLook = 128;

// One side of a system call. Pieces that touch are joined.
struct Pieces {
  void add(std::byte* start, std::size_t length) {
    if (count == 0 || start != end) list[count++] = {start, 0};
    list[count - 1].iov_len += length;
    end = byte_at(start, static_cast<std::int64_t>(length));
    bytes += static_cast<ssize_t>(length);
  }

  std::array<iovec, IOV_MAX> list;
  std::size_t count = 0;
  ssize_t bytes = 0;
  std::byte* end = nullptr;
};

// They are the rank's word, so they may be nonsense.
Stretch addresses_of(std::uint64_t start, std::int64_t size) {
  constexpr std::uint64_t kFar = std::uint64_t{1} << 60;
  if (start > kFar || std::cmp_greater(size, kFar)) return {};
  return {static_cast<std::int64_t>(start), static_cast<std::int64_t>(start + size)};
}

}  // namespace

ArenaMemory::ArenaMemory(Gates& gates, Exposures& exposures, const Arena& arena, OomScores& scores,
                         Rank owner, const wire::Expose& window)
    : Memory(nullptr),
      gates_(gates),
      arena_(arena),
      scores_(scores),
      place_(window.place),
      size_(window.size),
      exposed_(exposures, owner) {
  arena.check_in_heaps(place_, size_);
  exposed_.add(addresses_of(window.address, size_), exposures.in_arena(place_));
}

std::byte* ArenaMemory::map() {
  try {
    mapping_ = arena_.map(place_, size_);
  } catch (const std::system_error&) {
    return nullptr;
  }
  if (size_ > 0) scores_.add_window(mapping_);
  return mapping_.data();
}

bool ArenaMemory::is_hole(std::int64_t offset, std::int64_t length) const {
  const auto start = static_cast<off_t>(place_ + offset);
  const off_t data = lseek(arena_.fd(), start, SEEK_DATA);
  return data < 0 ? errno == ENXIO : data >= start + length;
}

template <class Call, class Byte>
ArenaMemory::Moved ArenaMemory::transfer(Call call, std::span<const Run> runs, Byte* packed) const {
  const Byte* const start = packed;
  for (const Run& run : runs) {
    for (std::int64_t i = 0; i < run.count; ++i, packed += run.length) {
      const auto at = static_cast<off_t>(place_ + run.offset + i * run.stride);
      const ssize_t moved = call(arena_.fd(), packed, run.length, at);
      if (moved != run.length)
        return {Result::kFault, packed - start + std::max<ssize_t>(moved, 0)};
    }
  }
  return {};
}

ArenaMemory::Result ArenaMemory::read(std::span<const Run> runs, std::byte* packed) {
  return transfer(pread, runs, packed).result;
}

ArenaMemory::Moved ArenaMemory::write(std::span<const Run> runs, const std::byte* packed) {
  return transfer(pwrite, runs, packed);
}

ProcessMemory::ProcessMemory(Gates& gates, Exposures& exposures, RankPort& owner,
                             const wire::Expose& window, std::uint64_t address, std::int64_t size)
    : Memory(nullptr),
      gates_(gates),
      owner_(owner),
      mark_(window.mark),
      address_(address),
      end_(address + size),
      delegator_(owner, window.window,
                 [this](std::span<const Run> runs, std::byte* packed) {
                   const auto [begin, end] = stretch_of(runs);
                   return is_write_protected(thread_, addresses_of(address_ + begin, end - begin))
                              ? Result::kFault
                              : copy_by_calls(runs, packed, false).result;
                 }),
      exposed_(exposures, owner.rank()) {
  const auto check = [&](std::span<const Run> runs) {
    std::byte byte{};
    errno = EFAULT;  // a partial read sets none
    checked(transfer(process_vm_readv, 0, runs, &byte).result == Result::kDone ? 0 : -1, "read");
  };
  check({});  // the system may refuse to let any byte be read
  if (size == 0) return;
  FilePages survey;
  const Stretch addresses = addresses_of(address, size);
  read_mappings([&](const std::string& folder) { return survey.survey(folder, addresses); });
  take_files_from(survey);
  for (const Run& end : {Run{0, 1}, Run{size - 1, 1}}) {
    if (!files_.meet(address + end.offset, address + end.offset + 1)) check({&end, 1});
  }
  expose(survey, addresses);
}

void ProcessMemory::read_mappings(const std::function<bool(const std::string& folder)>& read) {
  const auto find_thread = [&] {
    return copy_by_calls({}, nullptr, false).result == Result::kDone;
  };
  for (pid_t failed = 0; find_thread() && thread_ != failed;) {
    failed = thread_;
    if (failed == pid_) {
      if (read(proc_folder(pid_))) return;
      continue;
    }
    // An outer /proc shows any other thread only under its process.
    for (const ThreadEntry& thread : threads_of(pid_)) {
      if (thread.id == failed && read(thread.folder)) return;
    }
  }
}

void ProcessMemory::expose(const FilePages& survey, const Stretch& addresses) {
  for (const auto& [part, place] : survey.shared_among(addresses)) exposed_.add(part, place);
}

Stretch ProcessMemory::surveyed_from(std::int64_t address) const {
  const Stretch all = addresses_of(address_, static_cast<std::int64_t>(end_ - address_));
  return address < all.end ? all : Stretch();
}

void ProcessMemory::look_again(std::shared_ptr<void>& for_rank) {
  look_for_aliases();
  if (surveyed_from(0).empty()) return;
  if (!for_rank) {
    const auto opened = std::make_shared<OpenMappings>();
    read_mappings(
        [&](const std::string& folder) { return bool{(*opened = open_mappings(folder)).maps}; });
    for_rank = opened;
  }
  const auto found =
      FilePages::ask_for_shared(*std::static_pointer_cast<OpenMappings>(for_rank),
                                std::bind_front(&ProcessMemory::surveyed_from, this));
  has_attached({});  // the addresses of a region that has been detached may be in other use
  for (const auto& [mapped, place] : found) {
    // The library maps the arena wherever it likes, even within a region that spans all addresses.
    if (exposed_.is_in_arena(place)) continue;
    for (Stretch part = surveyed_from(mapped.begin); part.meets(mapped);
         part = surveyed_from(part.end)) {
      const Stretch both = part.within(mapped);
      exposed_.add(both, place + (both.begin - mapped.begin));
    }
  }
}

bool ProcessMemory::is_at_hand(std::span<const Run> runs, bool writes) {
  Pager::Errand errand{thread_, writes};
  auto& pages = errand.pages;
  for (const Run& run : runs) {
    for (std::int64_t i = 0; i < run.count; ++i) {
      const std::uint64_t place = address_ + run.offset + i * run.stride;
      const std::uint64_t start = place & -page_bytes();
      const std::uint64_t end = whole_pages(place + run.length);
      if (!pages.empty() && start >= pages.back().first && end <= pages.back().second) continue;
      if (files_.meet(start, end)) pages.emplace_back(start, end);
    }
  }
  return pages.empty() || files_.are_ready(thread_, pages, writes) || pager_.has_done(errand);
}

ProcessMemory::Result ProcessMemory::read(std::span<const Run> runs, std::byte* packed) {
  return copy_by_calls(runs, packed, false).result;
}

ProcessMemory::Moved ProcessMemory::write(std::span<const Run> runs, const std::byte* packed) {
  return copy_by_calls(runs, const_cast<std::byte*>(packed), true);
}

ProcessMemory::Result ProcessMemory::load_unmapped(std::span<const Run> runs, std::byte* packed) {
  return copy(runs, packed, false).result;
}

ProcessMemory::Moved ProcessMemory::store_unmapped(std::span<const Run> runs,
                                                   const std::byte* packed) {
  return copy(runs, const_cast<std::byte*>(packed), true);
}

std::unique_ptr<protocol::GateSite> ProcessMemory::make_gate() {
  const Stretch all = addresses_of(address_, static_cast<std::int64_t>(end_ - address_));
  const Stretch on_disk = files_.among(all);
  return delegator_.adapt(
      gates_.lend(0),
      on_disk.empty() ? Stretch() : Stretch{on_disk.begin - all.begin, on_disk.end - all.begin});
}

ProcessMemory::Moved ProcessMemory::copy(std::span<const Run> runs, std::byte* packed,
                                         bool writes) {
  const std::int64_t saving = kPerCall + block_count(runs) - packed_bytes(runs) / kBytesPerUnit;
  const Stretch all = stretch_of(runs);
  const bool gains =
      saving >= kToReachOwner && !files_.meet(address_ + all.begin, address_ + all.end);
  return gains ? copy_with_owner(runs, packed, writes) : copy_by_calls(runs, packed, writes);
}

ProcessMemory::Moved ProcessMemory::copy_with_owner(std::span<const Run> runs, std::byte* packed,
                                                    bool writes) {
  const std::int64_t bytes = packed_bytes(runs);
  const std::int64_t step = bytes / block_count(runs) * kBlocksPerLook;
  std::int64_t done = delegator_.copy(runs, packed, writes);
  if (done == 0 && step >= bytes) return copy_by_calls(runs, packed, writes);
  while (done < bytes) {
    const std::int64_t end = std::min(done + step, bytes);
    const auto [result, part] = copy_by_calls(slice(runs, done, end), packed + done, writes);
    if (result != Result::kDone) return {result, done + part};
    done = end;
    CoreLender::lend_own();
    if (done < bytes && delegator_.is_worth_asking()) {
      done += delegator_.copy(slice(runs, done, bytes), packed + done, writes);
    }
  }
  return {};
}

// The program may be writing the gaps, so a write joins only blocks that touch.
ProcessMemory::Moved ProcessMemory::copy_by_calls(std::span<const Run> runs, std::byte* packed,
                                                  bool writes) {
  return writes ? transfer(process_vm_writev, 0, runs, packed)
                : transfer(process_vm_readv, kWidestGap, runs, packed);
}

// Threads may hand over to new ones while the list is read, so it is read until it stays the same.
template <class Test>
bool ProcessMemory::try_other_threads(Test is_alive) {
  std::vector<ThreadEntry> tried;
  for (std::vector<ThreadEntry> threads; (threads = threads_of(pid_)) != tried; tried = threads) {
    for (const ThreadEntry& thread : threads) {
      thread_ = thread.id;
      if (is_alive()) return true;
    }
  }
  errno = ESRCH;
  return false;
}

template <class Call>
ProcessMemory::Moved ProcessMemory::transfer(Call call, std::size_t widest_gap,
                                             std::span<const Run> runs, std::byte* packed) {
  Pieces local;
  Pieces remote;
  std::array<std::byte, kWidestGap> discarded;
  std::byte spare{};
  const auto begin_call = [&] {
    local.count = remote.count = local.bytes = 0;
    local.add(&spare, 1);
    remote.add(byte_at(nullptr, static_cast<std::int64_t>(mark_)), 1);
  };
  begin_call();
  std::int64_t total = 0;
  const auto move_blocks = [&] {
    const auto attempt = [&] {
      // The number of a thread that has ended may have gone to another process.
      if (thread_ != pid_ && syscall(SYS_tgkill, pid_, thread_, 0) != 0) return ssize_t{-1};
      return call(thread_, local.list.data(), local.count, remote.list.data(), remote.count, 0);
    };
    ssize_t moved = attempt();
    if (moved < 0 && errno == ESRCH &&
        !try_other_threads([&] { return (moved = attempt()) >= 0 || errno != ESRCH; })) {
      return Result::kOwnerGone;
    }
    if (moved < 0 && errno == EFAULT) {
      owner_.denounce();
      return Result::kOwnerGone;
    }
    total += std::max<ssize_t>(moved - 1, 0);
    const bool whole = moved == local.bytes;
    begin_call();
    return whole ? Result::kDone : Result::kFault;
  };
  std::uint64_t end = 0;  // of the block before
  for (const Run& run : runs) {
    for (std::int64_t i = 0; i < run.count; ++i) {
      if (std::max(local.count, remote.count) + 2 > IOV_MAX) {
        if (const Result result = move_blocks(); result != Result::kDone) return {result, total};
      }
      const std::uint64_t place = address_ + run.offset + i * run.stride;
      const std::size_t gap = remote.count > 1 && place - end <= widest_gap ? place - end : 0;
      if (gap > 0) local.add(discarded.data(), gap);
      local.add(std::exchange(packed, packed + run.length), run.length);
      remote.add(byte_at(nullptr, static_cast<std::int64_t>(place - gap)), gap + run.length);
      end = place + run.length;
    }
  }
  const Result result = move_blocks();
  return {result, total};
}

}  // namespace tidelock::engine
