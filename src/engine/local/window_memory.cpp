#include "engine/local/window_memory.hpp"

#include <sys/uio.h>

#include <array>
#include <climits>

#include "data/strided.hpp"

namespace tidelock::engine {

ProcessMemory::ProcessMemory(Gatekeeper& gatekeeper, pid_t pid, std::uint64_t address,
                             std::int64_t size)
    : Memory(nullptr), gatekeeper_(gatekeeper), pid_(pid), address_(address) {
  if (size == 0) return;
  const Run ends{.offset = 0, .length = 1, .count = 2, .stride = size - 1};
  std::array<std::byte, 2> bytes{};
  errno = EFAULT;  // a partial read sets none
  checked(transfer(process_vm_readv, {&ends, 1}, bytes.data()) == Result::kDone ? 0 : -1, "read");
}

ProcessMemory::Result ProcessMemory::read(std::span<const Run> runs, std::byte* packed) {
  return transfer(process_vm_readv, runs, packed);
}

ProcessMemory::Result ProcessMemory::write(std::span<const Run> runs, const std::byte* packed) {
  return transfer(process_vm_writev, runs, const_cast<std::byte*>(packed));
}

template <class Call>
ProcessMemory::Result ProcessMemory::transfer(Call call, std::span<const Run> runs,
                                              std::byte* packed) const {
  std::array<iovec, IOV_MAX> remote;
  std::size_t blocks = 0;
  iovec local{packed, 0};
  const auto move_blocks = [&] {
    const ssize_t moved = call(pid_, &local, 1, remote.data(), std::exchange(blocks, 0), 0);
    if (moved < 0 && errno == ESRCH) return Result::kOwnerGone;
    if (moved != static_cast<ssize_t>(local.iov_len)) return Result::kFault;
    local = {byte_at(local.iov_base, moved), 0};
    return Result::kDone;
  };
  for (const Run& run : runs) {
    for (std::int64_t i = 0; i < run.count; ++i) {
      if (blocks == remote.size()) {
        if (const Result result = move_blocks(); result != Result::kDone) return result;
      }
      const auto place = static_cast<std::int64_t>(address_ + run.offset + i * run.stride);
      remote[blocks++] = {byte_at(nullptr, place), static_cast<std::size_t>(run.length)};
      local.iov_len += run.length;
    }
  }
  return move_blocks();
}

}  // namespace tidelock::engine
