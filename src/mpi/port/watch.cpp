#include "mpi/port/watch.hpp"

#include <bit>
#include <memory>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

std::array<std::uint64_t, 64> renewals;  // by bit
// By rank: the start of its mailbox.
auto& mailboxes = *new std::vector<std::unique_ptr<Mapping>>;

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

wire::Mailbox& mailbox_of(Rank owner) {
  if (owner >= mailboxes.size()) mailboxes.resize(ranks_so_far());
  std::unique_ptr<Mapping>& mailbox = mailboxes[owner];
  if (!mailbox) {
    mailbox = std::make_unique<Mapping>(channel.arena, mailbox_start(owner),
                                        offsetof(wire::Mailbox, watched) + wire::kCacheLine,
                                        Mapping::Use::kNeeded);
  }
  return *mailbox->as<wire::Mailbox>();
}

}  // namespace tidelock::mpi::port
