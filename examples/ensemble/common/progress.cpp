// Keeps a member's progress, and reads between its marks.
#include "common/progress.hpp"

#include <algorithm>
#include <cstdint>

namespace ensemble {

void Progress::note(int step, int steps, double time) {
  const auto part_at = [&](std::int64_t done) { return done < 0 ? -1 : done * kParts / steps; };
  for (auto part = part_at(step - 1) + 1; part <= part_at(step); ++part) times[part] = time;
}

double Progress::share_done_at(double time) const {
  const auto* next = std::ranges::find_if(times, [&](double mark) { return mark > time; });
  if (next == times.begin()) return 0;
  if (next == times.end()) return 1;
  const auto whole_parts = static_cast<double>(next - times.begin() - 1);
  return (whole_parts + (time - next[-1]) / (*next - next[-1])) / kParts;
}

}  // namespace ensemble
