#include "protocol/link/stuck_clock.hpp"

#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

constexpr int kAnswersAfterLongWait = 3;  // in time and in a row, after the one that ended it
constexpr int kAnswersOnLossyPath = 32;

}  // namespace

bool StuckClock::is_late(Time now) const { return wait_ && now - wait_->began >= timing::kLease; }

bool StuckClock::is_limping(Time now) const {
  return wait_ && now - wait_->answered_at < timing::kStallLimit;
}

void StuckClock::probed(Time now) {
  if (!wait_) wait_ = Wait{.began = now, .since = now, .unanswered_since = now, .stirred_at = now};
}

void StuckClock::answered_in_time(Time now, bool crowded) {
  if (!wait_) return;
  if (is_late(now)) wait_->answered_at = now;
  const bool was_long = now - std::exchange(wait_->unanswered_since, now) >= timing::kLease;
  const int run = is_lossy_ ? kAnswersOnLossyPath : kAnswersAfterLongWait;
  wait_->answers_wanted = was_long ? run : wait_->answers_wanted - 1;
  if (wait_->answers_wanted <= 0 || crowded) wait_.reset();
}

void StuckClock::answered_late(Time now, bool crowded) {
  if (!wait_) return;
  if (is_late(now)) wait_->answered_at = now;
  if (crowded && now - wait_->began < timing::kLongestCrowding) wait_->since = now;
}

void StuckClock::excuse_by_work(Time now) {
  if (wait_ && now - wait_->stirred_at < timing::kLongestStarving) {
    wait_->since = wait_->unanswered_since = now;
  }
}

void StuckClock::connected_at_last(Time now) {
  if (std::exchange(wait_, std::nullopt)) probed(now);
}

}  // namespace tidelock::protocol
