// How far a member was at each moment.
#pragma once

#include <array>

namespace ensemble {

// When a member passed each sixteenth of its steps, in seconds since 1970. It is saved with the
// member's state, so steps that a fault undid leave no trace in it.
struct Progress {
  static constexpr int kParts = 16;

  void note(int step, int steps, double time);  // for step 0, and for each step after it
  double share_done_at(double time) const;      // of a finished member

  std::array<double, kParts + 1> times{};
};

}  // namespace ensemble
