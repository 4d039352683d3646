// Says when a worker runs its crowded core in rounds, and how long they are.
//
// Ranks that wait for their neighbours' epochs gain nothing from a worker that sends each record
// at once, since other ranks have work meanwhile. So their worker runs only at the end of a round.
// It sends all that the round has produced, answers included, in one piece for each link, and wakes
// the ranks whose waits are over. See journal/rounds.md.
//
// A network costs less for each byte when it gets them in bursts. While ranks queue for the core,
// at either end of a link, delay costs nothing. So the link's bulk then leaves only on a beat of
// several rounds. See journal/dense-step.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/clock.hpp"

namespace tidelock::engine {

class Rounds {
 public:
  static constexpr std::size_t kLeastRanks = 8;
  static constexpr int kRoundsPerWait = 8;  // in a rank's mean time from one wait to the next
  static constexpr std::size_t kBatches = 4;
  static constexpr Time kShortest = 200us;
  static constexpr Time kLongest = 8ms;
  static constexpr int kRoundsPerBeat = 3;
  static constexpr Time kPeriodPerRank = 2ms;

  // Zero if ranks wait too briefly, or hardly any has begun a wait.
  Time length() const { return length_; }
  Time beat() const { return kRoundsPerBeat * length_; }
  // Rounds and beats end on multiples of their lengths, so that a machine's workers send together.
  static Time end_of(Time length, Time now) { return now - now % length + length; }
  // The most ranks that should be awake. The kernel may run them all before their worker.
  static std::size_t batch(std::size_t ranks) { return ranks / kBatches; }

  // Asks how often each rank has waited, once in a period. The counts wrap, and may be nonsense.
  template <class WaitsOf>
  void update(Time now, std::size_t ranks, WaitsOf waits_of) {
    const auto count = static_cast<Time::rep>(ranks);
    if (now - sampled_at_ < kPeriodPerRank * count) return;
    const Time period = std::min<Time>(now - std::exchange(sampled_at_, now), 60s);
    waits_.resize(ranks);
    Time::rep waits = 0;
    for (std::size_t i = 0; i < ranks; ++i) {
      const std::uint32_t sample = waits_of(i);
      waits += sample - std::exchange(waits_[i], sample);
    }
    const Time length = waits * 8 <= count ? 0s : period * count / waits / kRoundsPerWait;
    length_ = length < kShortest ? 0s : std::min(length, kLongest);
  }

 private:
  std::vector<std::uint32_t> waits_;
  Time sampled_at_{};
  Time length_{};
};

}  // namespace tidelock::engine
