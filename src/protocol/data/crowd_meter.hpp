// Whether a machine is crowded: so many others send it short bursts that their packets queue up.
#pragma once

#include <atomic>

#include "protocol/timing.hpp"

namespace tidelock::protocol {

class CrowdMeter {
 public:
  static constexpr int kSenders = 40;

  // Any thread. `transit` is how long the burst took to get here.
  void note_burst(std::size_t bytes, Time transit, bool first_of_its_machine) {
    if (bytes > kShortBurst) return;
    transits_.fetch_add(std::min(transit, timing::kCrowdWindow).count(), std::memory_order_relaxed);
    if (first_of_its_machine) senders_.fetch_add(1, std::memory_order_relaxed);
  }
  bool is_crowded() const { return busy_windows_.load(std::memory_order_relaxed) == kEnough; }
  // Counts up, so that a caller can tell a machine's first burst in a window.
  std::uint32_t window() const { return window_.load(std::memory_order_relaxed); }

  // One thread. By Little's law, the sum of the transits gives the bursts that were under way. Many
  // machines that only take turns at one lock have few, and a relay would slow each turn.
  void tick(Time now) {
    const Time length = now - began_;
    if (length < timing::kCrowdWindow) return;
    const std::int64_t under_way = transits_.exchange(0) / length.count();
    const int leniency = is_crowded() ? 2 : 1;
    const bool busy =
        senders_.exchange(0) * leniency >= kSenders && under_way * leniency >= kBursts;
    if (busy) {
      busy_windows_ = std::min(busy_windows_ + 1, kEnough);
      busy_at_ = now;
    } else if (!is_crowded() || now - busy_at_ >= timing::kCrowdMemory) {
      busy_windows_ = 0;  // not at a mere lull, after which the whole crowd would come directly
    }
    began_ = now;
    ++window_;
  }

 private:
  static constexpr std::size_t kShortBurst = 4096;
  static constexpr int kBursts = 16;
  static constexpr int kEnough = 2;  // one collective is no crowd

  std::atomic<std::int64_t> transits_ = 0;
  std::atomic<int> senders_ = 0;
  std::atomic<int> busy_windows_ = 0;
  std::atomic<std::uint32_t> window_ = 1;
  Time began_{};
  Time busy_at_{};
};

}  // namespace tidelock::protocol
