// Collects the ranks' results and logbooks on one rank, which checks the answer and prints the
// summary.
#pragma once

#include <vector>

#include "report/measurements.hpp"

namespace ensemble {

class Report {
 public:
  Report(const Options& options, const Coast& coast, const Placement& placement, Logbook& logbook,
         std::size_t window_bytes)
      : options_(options),
        coast_(coast),
        placement_(placement),
        logbook_(logbook),
        window_bytes_(window_bytes) {}

  // Collective, and false if a failure interrupted it. Each rank brings the results that it has.
  // If some member has none, `round` becomes the next one on all ranks, with those members.
  bool publish(std::vector<Outcome> results, Round& round);
  bool passed() const { return passed_; }

 private:
  void conclude(const Measurements& measured, Round& round);

  const Options& options_;
  const Coast& coast_;
  const Placement& placement_;
  Logbook& logbook_;
  std::size_t window_bytes_;
  bool printed_ = false;
  bool passed_ = true;
};

}  // namespace ensemble
