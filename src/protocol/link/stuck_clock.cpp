#include "protocol/link/stuck_clock.hpp"

#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

constexpr int kAnswersAfterLongWait = 3;  // in time and in a row, after the one that ended it

// The bytes that explain one second of waiting. It takes more while answers get past them, since
// they are then no queue that will drain.
constexpr std::uint64_t kBytesPerSecond = 4 * 1024;
constexpr std::uint64_t kBytesPerSecondAmongAnswers = 64 * 1024;

// Each new connection carries the same bytes again.
constexpr int kMostNewConnections = 3;

// A path is full once its bytes explain this much of the future, which a trickle never does.
constexpr Time kFullPathLead = 1s;
constexpr Time kMostPathLead = 3s;

Time explained_by(std::uint64_t bytes, std::uint64_t rate) {
  return static_cast<std::int64_t>(bytes * 1000 / rate) * 1ms;
}

}  // namespace

void PathLoad::carried(std::uint64_t bytes, Time now) {
  const Time explained = explained_by(bytes, kBytesPerSecondAmongAnswers);
  explained_until_ = std::min(std::max(explained_until_, now) + explained, now + kMostPathLead);
}

bool PathLoad::is_full(Time now) const { return explained_until_ >= now + kFullPathLead; }

bool StuckClock::is_behind_work(Time now) const {
  return wait_ && now - wait_->began >= timing::kLease &&
         wait_->new_connections <= kMostNewConnections;
}

void StuckClock::probed(Time now) {
  if (!wait_) wait_ = Wait{.began = now, .since = now, .unanswered_since = now};
}

void StuckClock::answered_in_time(Time now, bool crowded) {
  if (!wait_) return;
  const bool was_long = now - std::exchange(wait_->unanswered_since, now) >= timing::kLease;
  wait_->answers_wanted = was_long ? kAnswersAfterLongWait : wait_->answers_wanted - 1;
  wait_->late_answer_at = kLongAgo;
  if (wait_->answers_wanted <= 0 || crowded) wait_.reset();
}

void StuckClock::answered_late(Time now, bool crowded) {
  if (!wait_) return;
  wait_->late_answer_at = now;
  if (crowded && now - wait_->began < timing::kLongestCrowding) wait_->since = now;
}

void StuckClock::moved(std::uint64_t bytes, Time now) {
  if (!wait_ || wait_->new_connections > kMostNewConnections) return;
  const bool among_answers = now - wait_->late_answer_at < 2 * timing::kProbeEvery;
  const std::uint64_t rate = among_answers ? kBytesPerSecondAmongAnswers : kBytesPerSecond;
  const Time explained = explained_by(bytes, rate);
  for (Time* start : {&wait_->since, &wait_->unanswered_since}) {
    *start = std::min(*start + explained, now);
  }
}

void StuckClock::connected(Time now, bool for_the_first_time) {
  if (!wait_) return;
  ++wait_->new_connections;
  if (for_the_first_time) wait_ = Wait{.began = now, .since = now, .unanswered_since = now};
}

}  // namespace tidelock::protocol
