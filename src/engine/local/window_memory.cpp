#include "engine/local/window_memory.hpp"

#include <sys/uio.h>

#include <array>
#include <climits>

#include "data/strided.hpp"

namespace tidelock::engine {
namespace {

// The kernel pins pages anew for each remote piece, which costs more than reading this much. It is
// less than a page, so a gap never has a page of its own, which might not be mapped.
constexpr std::size_t kWidestGap = 2048;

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

}  // namespace

ProcessMemory::ProcessMemory(Gatekeeper& gatekeeper, pid_t pid, std::uint64_t address,
                             std::int64_t size)
    : Memory(nullptr), gatekeeper_(gatekeeper), pid_(pid), address_(address) {
  if (size == 0) return;
  const Run ends{.offset = 0, .length = 1, .count = 2, .stride = size - 1};
  std::array<std::byte, 2> bytes{};
  errno = EFAULT;  // a partial read sets none
  checked(transfer(process_vm_readv, 0, {&ends, 1}, bytes.data()) == Result::kDone ? 0 : -1,
          "read");
}

ProcessMemory::Result ProcessMemory::read(std::span<const Run> runs, std::byte* packed) {
  return transfer(process_vm_readv, kWidestGap, runs, packed);
}

// The program may be writing the gaps, so only blocks that touch are joined.
ProcessMemory::Result ProcessMemory::write(std::span<const Run> runs, const std::byte* packed) {
  return transfer(process_vm_writev, 0, runs, const_cast<std::byte*>(packed));
}

template <class Call>
ProcessMemory::Result ProcessMemory::transfer(Call call, std::size_t widest_gap,
                                              std::span<const Run> runs, std::byte* packed) const {
  Pieces local;
  Pieces remote;
  std::array<std::byte, kWidestGap> discarded;
  const auto move_blocks = [&] {
    const ssize_t moved = call(pid_, local.list.data(), std::exchange(local.count, 0),
                               remote.list.data(), std::exchange(remote.count, 0), 0);
    if (moved < 0 && errno == ESRCH) return Result::kOwnerGone;
    return moved == std::exchange(local.bytes, 0) ? Result::kDone : Result::kFault;
  };
  std::uint64_t end = 0;  // of the block before
  for (const Run& run : runs) {
    for (std::int64_t i = 0; i < run.count; ++i) {
      if (std::max(local.count, remote.count) + 2 > IOV_MAX) {
        if (const Result result = move_blocks(); result != Result::kDone) return result;
      }
      const std::uint64_t place = address_ + run.offset + i * run.stride;
      const std::size_t gap = remote.count > 0 && place - end <= widest_gap ? place - end : 0;
      if (gap > 0) local.add(discarded.data(), gap);
      local.add(std::exchange(packed, packed + run.length), run.length);
      remote.add(byte_at(nullptr, static_cast<std::int64_t>(place - gap)), gap + run.length);
      end = place + run.length;
    }
  }
  return move_blocks();
}

}  // namespace tidelock::engine
