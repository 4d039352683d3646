// How fast this job was, worked out from the outcomes of the members that it finished.
#pragma once

#include <vector>

#include "options.hpp"
#include "report/figures.hpp"

namespace ensemble {

struct Speeds {
  Speeds(const std::vector<Outcome>& outcomes, const Options& options);

  struct Tick {
    double steps_per_second = 0;
    double operations_per_second = 0;
    int resumes = 0;
    int reclaims = 0;
  };

  int members = 0;
  Figures total;  // with the epochs' times of the median member
  double start_date = 0;
  double seconds = 0;       // until the last step
  double busy_seconds = 0;  // until the first group found no member left
  double goodput = 0;       // members' steps a second that count towards the answer, until then
  double operations_per_second = 0;
  double worst_share = 0;  // of the mean operations, that the slowest group did
  std::vector<Tick> timeline;
  Tick median_tick, worst_tick;  // among the whole ticks of busy_seconds
};

}  // namespace ensemble
