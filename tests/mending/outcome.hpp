// What is kept of a finished member.
#pragma once

#include <array>
#include <cstdint>

#include "model/tile.hpp"

namespace ensemble {

// When a member passed each sixteenth of its steps, in seconds since 1970. It is saved with the
// member's state, so steps that a fault undid leave no trace in it.
struct Progress {
  static constexpr int kParts = 16;

  void note(int step, int steps, double time);  // for step 0, and for each step after it
  double share_done_at(double time) const;      // of a finished member

  std::array<double, kParts + 1> times{};
};

struct Outcome {
  std::int64_t member;
  Result result;
  Progress progress;
};

}  // namespace ensemble
