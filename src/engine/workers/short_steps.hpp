// Tells whether the ranks that share a core all compute in short steps, between which they wait.
//
// Their worker then does best to run after each step. If it yielded, several steps would pass
// before it sent the first one's records. If it took the core at each call or packet, it would
// double the switches, and send each answer in a packet of its own. See journal/short-steps.md.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/clock.hpp"

namespace tidelock::engine {

class ShortSteps {
 public:
  static constexpr Time kPeriodPerRank = 4ms;      // so that each has had the core
  static constexpr Time kLeastWorkPerCall = 40us;  // with less, waking costs more than polling

  // A rank's word, which may be nonsense. The counts wrap.
  struct Sample {
    std::uint32_t worked_us = 0;  // outside its waits, up to the start of the latest
    std::uint32_t calls = 0;
    bool is_waiting = true;
  };

  bool are_taken() const { return are_taken_; }

  // Asks `sample_of` about each of the ranks, once in a period.
  template <class SampleOf>
  void update(Time now, std::size_t ranks, SampleOf sample_of) {
    if (now - sampled_at_ < kPeriodPerRank * static_cast<Time::rep>(ranks)) return;
    const Time period = now - std::exchange(sampled_at_, now);
    samples_.resize(ranks);
    Time worked{};
    std::int64_t calls = 0;
    bool has_long_step = false;
    for (std::size_t i = 0; i < ranks; ++i) {
      const Sample sample = sample_of(i);
      const Sample before = std::exchange(samples_[i], sample);
      worked += (sample.worked_us - before.worked_us) * 1us;
      calls += sample.calls - before.calls;
      has_long_step |=
          !sample.is_waiting && !before.is_waiting && sample.worked_us == before.worked_us;
    }
    // On a core that is mostly idle, a worker that polls answers other machines sooner.
    are_taken_ =
        !has_long_step && calls > 0 && worked / calls >= kLeastWorkPerCall && worked >= period / 8;
  }

 private:
  std::vector<Sample> samples_;
  Time sampled_at_{};
  bool are_taken_ = false;
};

}  // namespace tidelock::engine
