#include "mpi/port/watch.hpp"

#include <bit>
#include <map>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

std::array<std::uint64_t, 64> renewals;  // by bit

// The start of the mailbox of a slot's latest rank, as far as this one knows.
struct Watcher {
  Rank rank = 0;
  Mapping mailbox;
};
auto& watchers = *new std::map<SlotId, Watcher>;

}  // namespace

std::uint64_t watch(ContextId window) {
  const std::uint64_t bit = wire::Mailbox::watch_bit(window);
  std::uint64_t& count = renewals[std::countr_zero(bit)];
  if ((channel.mailbox->watched.fetch_or(bit) & bit) == 0) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    ++count;
    wake_threads();  // one that sleeps on the same bit may not have seen it clear
  }
  return count;
}

void wait_for_write(ContextId window) {
  struct Written final : Condition {
    bool holds() const override { return (channel.mailbox->watched.load() & bit) == 0; }
    void before_sleep() override {}
    std::uint64_t bit = 0;
  } written;
  written.bit = wire::Mailbox::watch_bit(window);
  wait(&written);
}

// A new rank's takes the place of the last one's. Whoever kept the address then wakes it in vain.
wire::Mailbox& mailbox_of(Rank owner) {
  constexpr std::size_t kBytes = offsetof(wire::Mailbox, stage);
  auto& [rank, mailbox] = watchers[slot_of(owner)];
  if (mailbox.data() == nullptr) {
    mailbox = Mapping(channel.arena, mailbox_start(owner), kBytes, Mapping::Use::kNeeded);
  } else if (owner > rank) {
    const void* mapped =
        mmap(mailbox.data(), kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, channel.arena,
             static_cast<off_t>(mailbox_start(owner)));
    checked(mapped == MAP_FAILED ? -1 : 0, "mmap");
  }
  rank = std::max(rank, owner);
  return *mailbox.as<wire::Mailbox>();
}

}  // namespace tidelock::mpi::port
