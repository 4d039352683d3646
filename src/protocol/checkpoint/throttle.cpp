#include "protocol/checkpoint/throttle.hpp"

#include <algorithm>
#include <utility>

namespace tidelock::protocol::checkpoint {
namespace {

using Seconds = std::chrono::duration<double>;

// Credits come in bunches, so a shorter interval would show rates that the path does not have.
constexpr Time kShortestInterval = 30ms;
constexpr int kRoundTripsInInterval = 6;
constexpr int kIntervalsBetweenTrials = 100;
constexpr Time kQueue = 500us;  // that it aims at
constexpr double kGain = 1.25;  // for which a doubled limit stays
// Shares of the best rate.
constexpr double kEnough = 0.85;
constexpr double kTooLittle = 0.75;

}  // namespace

void Throttle::note_credit(std::int64_t bytes, Time round_trip, Time now) {
  quickest_ever_ = std::min(quickest_ever_, round_trip);
  if (began_) {
    bytes_ += bytes;
    round_trips_ += round_trip;
    ++credits_;
    const Time length = now - *began_;
    if (length < std::max(kShortestInterval, kRoundTripsInInterval * round_trip) ||
        bytes_ < 2 * kLeast)
      return;
    end_interval(static_cast<double>(bytes_) / Seconds(length).count());
  }
  began_ = now;
  bytes_ = credits_ = 0;
  round_trips_ = {};
  has_waited_ = false;
}

// A queue makes credits late. But so do busy cores, and a smaller limit
// then only costs speed. So it is the rate that has the last word.
void Throttle::end_interval(double rate) {
  const double of_late = std::max(rate, std::exchange(last_rate_, rate));
  best_rate_ = std::max(best_rate_, rate);
  const double to_beat = std::exchange(rate_to_beat_, 0);
  if (to_beat > 0 && rate < kGain * to_beat) {
    limit_ = std::max(limit_ / 2, kLeast);
    best_rate_ = std::max(rate, to_beat);
    until_trial_ = kIntervalsBetweenTrials;
  } else if (has_waited_ && limit_ < kMost &&
             (to_beat > 0 || --until_trial_ < 0 || of_late < kTooLittle * best_rate_)) {
    limit_ = std::min(2 * limit_, kMost);
    rate_to_beat_ = of_late;
  } else if (round_trips_ / credits_ - quickest_ever_ > kQueue && rate >= kEnough * best_rate_) {
    limit_ = std::max(limit_ - limit_ / 8, kLeast);
  } else if (limit_ == kMost) {
    best_rate_ = of_late;
  }
}

}  // namespace tidelock::protocol::checkpoint
