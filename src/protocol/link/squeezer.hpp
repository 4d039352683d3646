// Decides whether a link compresses the data of epochs. It does while the bytes that this saves
// would take longer on its path than the coding takes at both ends. See journal/smaller-epochs.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"

namespace tidelock::protocol {

class Squeezer {
 public:
  static constexpr std::size_t kLeastBytes = 6 * 1024;  // of an operation
  static constexpr double kCodingRate = 1e9;            // bytes a second, for both ends together
  static constexpr std::size_t kTrialBytes = 256 * 1024;
  static constexpr std::size_t kPauseBytes = 128 * kTrialBytes;  // after a trial without a gain
  // The path's rate is the highest in one or two of these, since a busy host only lowers a sample.
  static constexpr Time kRateMemory = 5s;
  static constexpr int kLeastSamples = 8;

  // Whether there has been something to compress since the last sample.
  bool wants_rate() const { return wants_rate_; }
  // The bytes a second at which the path has just delivered a burst.
  void note_rate(std::uint64_t rate, Time now) {
    wants_rate_ = false;
    if (now - remembered_from_ >= kRateMemory && samples_ >= kLeastSamples) {
      remembered_from_ = now;
      earlier_rate_ = std::exchange(rate_, 0);
      samples_ = 0;
    }
    rate_ = std::max(rate_, rate);
    samples_ = std::min(samples_ + 1, kLeastSamples);
  }

  // Whether any code could pay. A short operation is no sample: it measures only the round trip.
  bool is_path_slow(std::size_t bytes) {
    wants_rate_ |= bytes >= kLeastBytes;
    return earlier_rate_ != 0 && pays(1, 1);
  }
  // The code in space.
  bool should_try(std::size_t bytes) {
    if (bytes < kLeastBytes || !is_path_slow(bytes)) return false;
    if (pause_ == 0) return true;
    pause_ -= std::min(pause_, bytes);
    return false;
  }
  // Follows each try. One that failed has sent the plain bytes.
  void note_try(std::size_t plain, std::size_t sent) {
    tried_ += plain;
    saved_ += plain - sent;
    if (tried_ < kTrialBytes) return;
    if (!pays(std::exchange(tried_, 0), std::exchange(saved_, 0))) pause_ = kPauseBytes;
  }
  bool pays(std::size_t plain, std::size_t saved) const {
    return static_cast<double>(saved) * kCodingRate >
           static_cast<double>(plain) * static_cast<double>(std::max(rate_, earlier_rate_));
  }

 private:
  std::uint64_t rate_ = 0;
  std::uint64_t earlier_rate_ = 0;
  Time remembered_from_ = -kRateMemory;
  int samples_ = 0;  // since then
  bool wants_rate_ = false;
  std::size_t tried_ = 0;
  std::size_t saved_ = 0;
  std::size_t pause_ = 0;
};

}  // namespace tidelock::protocol
