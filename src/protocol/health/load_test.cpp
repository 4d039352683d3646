#include "protocol/health/load_test.hpp"

namespace tidelock::protocol::health {
namespace {

// Half a megabyte in all, since a shaper lets its first bytes through at full speed.
constexpr std::array<std::size_t, 12> kBursts{4, 8, 16, 32, 48, 48, 48, 48, 48, 48, 48, 48};
constexpr Time kWidestSpread = 25ms;  // of three quarters of a burst
constexpr Time kLongestWait = 2s;
constexpr Time kRest = 2s;
constexpr Time kResultLasts = 20s;

}  // namespace

void LoadTest::start(Time now) {
  if (!bursts_sent_ && (!ended_at_ || now - *ended_at_ >= kRest)) bursts_sent_ = 0;
}

std::size_t LoadTest::tick(Time now) {
  if (!bursts_sent_) return 0;
  std::size_t sent = *bursts_sent_;
  if (sent > 0) {
    const std::size_t wanted = kBursts[sent - 1] * 3 / 4;
    const bool is_back = round_trips_.size() >= wanted;
    if (!is_back && now - sent_at_ < kLongestWait) return 0;
    std::ranges::sort(round_trips_);
    const bool has_passed = is_back && round_trips_[wanted - 1] - round_trips_[0] <= kWidestSpread;
    // The fault may be that neighbour's, or chance. So the next one gets the same burst.
    const bool was_second_try = std::exchange(is_second_try_, !has_passed);
    if (has_passed ? sent == kBursts.size() : was_second_try) {
      end(!has_passed, now);
      return 0;
    }
    if (!has_passed) {
      --sent;
      ++failed_bursts_;
    }
  }
  round_trips_.clear();
  ++burst_;
  sent_at_ = now;
  bursts_sent_ = sent + 1;
  return kBursts[sent];
}

void LoadTest::receive(const LoadPacket& answer, Time arrived) {
  if (bursts_sent_ && answer.burst == burst_) {
    round_trips_.push_back(microseconds_from(answer.stamp, stamp_of(arrived)) * 1us);
  }
}

void LoadTest::end(bool failed, Time now) {
  bursts_sent_.reset();
  failed_bursts_ = 0;
  is_second_try_ = false;
  ended_at_ = now;
  failed_ = failed;
}

bool LoadTest::has_failed(Time now) const {
  return failed_ && ended_at_ && now - *ended_at_ < kResultLasts;
}

}  // namespace tidelock::protocol::health
