// Collects the ranks' logbooks on one rank, which checks the answer and prints the summary.
#pragma once

#include <vector>

#include "model/tile.hpp"
#include "report/logbook.hpp"

namespace ensemble {

// All logbooks together.
struct Measurements {
  struct Rank {
    enum Fate : std::int64_t { kUnknown, kSurvived, kLostWithCopy };
    std::int64_t rank;
    Fate fate;
    Totals totals;
  };

  std::vector<Rank> ranks;  // by world rank
  std::vector<Row> rows;
  double work_seconds = 0;       // until the reporter heard that every member was done
  double gathering_seconds = 0;  // from then until it had every survivor's logbook
};

class Report {
 public:
  Report(const Options& options, const Coast& coast, const Placement& placement, Logbook& logbook,
         std::size_t window_bytes)
      : options_(options),
        coast_(coast),
        placement_(placement),
        logbook_(logbook),
        window_bytes_(window_bytes) {}

  void work_ended() { measured_.work_seconds = now(); }
  // Collective. False if a failure interrupted it.
  bool publish(MPI_Comm survivors, int reporter, const std::vector<Result>& results);
  bool passed() const { return passed_; }

 private:
  bool collect(MPI_Comm survivors, int reporter);

  const Options& options_;
  const Coast& coast_;
  const Placement& placement_;
  Logbook& logbook_;
  std::size_t window_bytes_;
  Measurements measured_;
  bool printed_ = false;
  bool passed_ = true;
};

}  // namespace ensemble
