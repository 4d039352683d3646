#include "mpi/port/origin_watch.hpp"

#include <bit>
#include <boost/scope_exit.hpp>

#include "mpi/port/channel.hpp"
#include "wire/rma.hpp"

namespace tidelock::mpi::port {
namespace {

WritesSeen seen;
std::uint64_t news_seen = 0;
int threads_waiting = 0;

struct Written final : Condition {
  explicit Written(wire::OriginBits awaited, std::uint64_t inbox_end)
      : origins(awaited), answered_at(inbox_end) {}

  bool holds() const override {
    return (channel.mailbox->origins.silent.load() & origins) == 0 &&
           channel.mailbox->inbox.published.load() >= answered_at;
  }
  void before_sleep() override {}
  bool can_wait_for_round() const override { return true; }

  const wire::OriginBits origins;
  const std::uint64_t answered_at;
};

}  // namespace

wire::OriginBits WritesSeen::silent(wire::OriginBits origins, std::uint64_t since) const {
  for (wire::OriginBits rest = origins; rest != 0; rest &= rest - 1) {
    const int bit = std::countr_zero(rest);
    if (by_bit[bit] > since) origins &= ~(wire::OriginBits{1} << bit);
  }
  return origins;
}

const WritesSeen& watch_origins(std::uint64_t news) {
  wire::OriginBits written = ~channel.mailbox->origins.silent.exchange(wire::kAllOrigins);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (std::exchange(news_seen, news) != news) written = wire::kAllOrigins;
  written &= wire::kAllOrigins;
  if (written == 0) return seen;
  ++seen.count;
  for (; written != 0; written &= written - 1) seen.by_bit[std::countr_zero(written)] = seen.count;
  if (threads_waiting > 0) wake_threads();  // which may not have seen their bits clear
  return seen;
}

// Once several threads wait, any write or answer wakes them all.
void wait_for_origins(wire::OriginBits origins, std::size_t answers) {
  wire::OriginWatch& watch = channel.mailbox->origins;
  const std::size_t bytes = answers * wire::record_bytes(sizeof(wire::Ack));
  Written written(origins, answers == 0 ? 0 : channel.inbox.position() + bytes);
  const bool is_alone = threads_waiting++ == 0;
  watch.answered_at = is_alone ? written.answered_at : 0;
  watch.awaited = wire::OriginWatch::kWaiting | (is_alone ? origins : 0);
  BOOST_SCOPE_EXIT_ALL(&) {
    if (--threads_waiting == 0) watch.awaited = 0;
  };
  wait(&written);
}

}  // namespace tidelock::mpi::port
