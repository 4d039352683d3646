#include "protocol/checkpoint/throttle.hpp"

#include <algorithm>

namespace tidelock::protocol::checkpoint {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Time kShortestInterval = 10ms;
constexpr Time kQueue = 500us;  // that it aims at
// Shares of the best rate.
constexpr double kAll = 0.95;
constexpr double kEnough = 0.85;
constexpr double kTooLittle = 0.75;

}  // namespace

void Throttle::note_credit(std::int64_t bytes, Time round_trip, Time now) {
  quickest_ever_ = std::min(quickest_ever_, round_trip);
  if (began_) {
    bytes_ += bytes;
    quickest_ = std::min(quickest_, round_trip);
    const Time length = now - *began_;
    if (length < std::max(kShortestInterval, round_trip) || bytes_ < 2 * kLeast) return;
    end_interval(static_cast<double>(bytes_) / Seconds(length).count());
  }
  began_ = now;
  bytes_ = 0;
  quickest_ = Time::max();
  has_waited_ = false;
}

// A queue delays even the quickest piece of an interval. But so do busy cores, and a smaller limit
// then only costs speed. So it is the rate that has the last word.
void Throttle::end_interval(double rate) {
  rate_ = rate_ == 0 ? rate : (3 * rate_ + rate) / 4;
  best_rate_ = limit_ == kMost ? rate_ : std::max(best_rate_, rate_);
  const Time queue = quickest_ - quickest_ever_;
  if (queue > kQueue && rate >= kEnough * best_rate_) {
    limit_ -= limit_ / (rate >= kAll * best_rate_ ? 4 : 8);
  } else if (has_waited_ && (queue < kQueue / 2 || rate < kTooLittle * best_rate_)) {
    limit_ += limit_ / 4;
  }
  limit_ = std::clamp(limit_, kLeast, kMost);
}

}  // namespace tidelock::protocol::checkpoint
