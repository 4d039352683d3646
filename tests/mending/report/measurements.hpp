// The results and logbooks of some ranks, and how they reach the first survivor.
#pragma once

#include <vector>

#include "outcome.hpp"
#include "report/logbook.hpp"

namespace ensemble {

struct Measurements {
  struct Rank {
    std::int64_t rank;
    std::int32_t is_survivor;
    std::int32_t is_asked_to_stop;
    Totals totals;
  };

  void add(const Logbook::Record& record, bool is_survivor);
  // Collective: adds those of all other ranks to the first's. False if a failure interrupted it.
  bool gather(MPI_Comm survivors);

  std::vector<Outcome> results;  // a member may have several
  std::vector<Rank> ranks;
  std::vector<events::Event> events;
  std::vector<Row> rows;
  double gathered_at = 0;
};

}  // namespace ensemble
