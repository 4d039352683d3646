#include "protocol/data/backlogs.hpp"

namespace tidelock::protocol::data {

constexpr std::size_t kSmallBacklog = 2 * Link::kAcknowledgeEvery;
constexpr std::size_t kLargeBacklog = 8 << 20;
constexpr std::size_t kLargeBacklogOfAnswers = 2 << 20;
constexpr std::size_t kBacklogBudget = 32 << 20;
// A frame waits for a beat, travels with its whole burst, and so does the answer.
constexpr int kBeatsUnanswered = 4;

constexpr Time kMemoryOfTraffic = 100ms;

namespace {

// Many threads read it, so it is seldom written.
void refresh(std::atomic<Time>& moment, Time now) {
  if (now - moment.load(std::memory_order_relaxed) > kMemoryOfTraffic / 8) moment = now;
}

}  // namespace

// In rounds, a short epoch waits for longer than any queue would keep it.
bool Backlogs::favours_short_epochs(const Turn& turn) const {
  const Time last = short_epoch_at_.load(std::memory_order_relaxed);
  return turn.now.running - last < kMemoryOfTraffic && turn.beat == Time{};
}

// Only an answer that has been asked for is sure to open the window again.
bool Backlogs::holds_bulk_back(const SharedLink& shared, const Turn& turn) const {
  return shared.link && favours_short_epochs(turn) && shared.link->awaits_echo() &&
         shared.link->out.backlog_with_open_frame() >= shared.bulk_window.bytes() &&
         context_.is_live(shared.id.peer) && !shared.link->is_stalled(turn.now);
}

void Backlogs::note_sent(SharedLink& shared, const wire::Header& header, Time& sent_bulk_at,
                         const Turn& turn) {
  const Time now = turn.now.running;
  if (is_bulk(header)) {
    refresh(bulk_at_, sent_bulk_at = now);
    if (favours_short_epochs(turn)) shared.link->ask_for_echo(context_.lease_clock.read(turn.now));
  } else if (header.kind == wire::Kind::kSync && now - sent_bulk_at >= kMemoryOfTraffic &&
             now - bulk_at_.load(std::memory_order_relaxed) < kMemoryOfTraffic) {
    refresh(short_epoch_at_, now);
  }
}

bool Backlogs::is_congested(const SharedLink& shared, const Turn& turn) const {
  if (!shared.link) return false;
  // A link that may be broken must not hold up the rank's traffic to others.
  return is_backed_up(shared.link->out, kLargeBacklog, turn) && context_.is_live(shared.id.peer) &&
         !shared.link->is_stalled(turn.now);
}

bool Backlogs::is_backed_up(const Outbound& out, std::size_t most, const Turn& turn) const {
  if (out.backlog() < kSmallBacklog) return false;
  const Time now = turn.now.running;
  return out.backlog() >= most || over_budget_.load(std::memory_order_relaxed) ||
         now - out.waiting_since().value_or(now) >=
             timing::kLongestQueueing + kBeatsUnanswered * turn.beat;
}

bool Backlogs::has_room(Turn& turn, Rank origin, Rank target, std::uint64_t& place) {
  SharedLink* shared = context_.is_local(origin) ? nullptr : links_.find(links_.from(origin));
  if (shared == nullptr) return true;
  turn.start_writing(shared->mutex);
  if (!shared->link) return true;
  const Outbound& out = shared->link->out;
  if (out.acknowledged_bytes() < place && is_backed_up(out, kLargeBacklogOfAnswers, turn)) {
    shared->to_retry.insert(target);
    return false;
  }
  place = out.acknowledged_bytes() + out.backlog();
  return true;
}

void Backlogs::measure(SharedLink& shared) {
  const Outbound& out = shared.link->out;
  measured_ += out.backlog();
  const std::uint64_t before = std::exchange(shared.acknowledged_at_tick, out.acknowledged_bytes());
  shared.stands_still = before == out.acknowledged_bytes() && out.backlog() >= kSmallBacklog;
}

void Backlogs::end_tick() { over_budget_ = std::exchange(measured_, 0) >= kBacklogBudget; }

}  // namespace tidelock::protocol::data
