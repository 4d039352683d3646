#include "engine/local/exec_watch.hpp"

#include <sys/uio.h>

#include "data/strided.hpp"

namespace tidelock::engine {

// Reading the mark may wait while the rank maps memory or forks, so its life sign is asked first.
RankPort* ExecWatch::tick(std::span<const Ports::Slot> slots) {
  constexpr std::size_t kLeastRound = 50;  // in ticks, so that an idle machine stays idle
  const std::size_t index = ticks_++ % std::max(slots.size(), kLeastRound);
  if (index >= slots.size() || slots[index].port == nullptr) return nullptr;
  RankPort& rank = *slots[index].port;
  const pid_t pid = rank.pid;
  const std::uint64_t mark = rank.mark;
  if (pid == 0 || mark == 0 || rank.is_closed() || !rank.may_have_called_exec()) return nullptr;
  std::byte byte{};
  const iovec here{&byte, 1};
  const iovec there{byte_at(nullptr, static_cast<std::int64_t>(mark)), 1};
  return process_vm_readv(pid, &here, 1, &there, 1, 0) < 0 && errno == EFAULT ? &rank : nullptr;
}

}  // namespace tidelock::engine
