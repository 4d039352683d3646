// What is measured of a member. It is saved with the member, so steps that a fault undid leave no
// trace in it, and it reaches the report with the member's result.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "common/latencies.hpp"
#include "common/progress.hpp"
#include "model/tile.hpp"
#include "mpi.hpp"

namespace ensemble {

std::uint64_t this_job();  // never 0

// Of one job's work on a member. Dates are seconds since 1970, and other times seconds.
struct Figures {
  void count_reclaim(int target, int origin, int cause, MPI_Aint erased_bytes);  // and prints it
  void add(const Figures& other);

  std::uint64_t job = 0;
  double first_date = 0;
  double resume_date = 0;  // these two are of the last
  double reclaim_date = 0;
  std::int64_t operations = 0;
  std::int64_t crossing = 0;  // operations whose target is on another machine
  std::int64_t bytes = 0;
  std::int64_t epochs = 0;
  std::int32_t first_step = 0;
  std::int32_t resumes = 0;
  std::int32_t reclaims = 0;
  std::int32_t smallest_strip = std::numeric_limits<std::int32_t>::max();
  std::int32_t largest_strip = 0;
  float median_epoch = 0;
  float slow_epoch = 0;  // the 99th percentile
  float longest_epoch = 0;
  float longest_stall = 0;      // between two steps of one attempt
  std::int32_t first_rank = 0;  // of the group that finished it
};

// A member's result in the queue.
struct Outcome {
  bool is_passed_over() const { return progress.times.back() == 0; }

  Result result;
  Progress progress;
  Figures figures;
};

// One rank's figures, while the member runs.
struct Tally {
  void begin(int step, int job_rank);  // after the restore
  void count_epoch(std::span<const std::vector<double>> strips, bool crosses, double seconds);
  void count_step(int step, int steps, double seconds);
  // Collective. Only the first rank gets the whole outcome.
  Outcome combine(MPI_Comm group, const Result& result) const;

  Progress progress;
  Figures figures;
  Latencies latencies;
};

static_assert(sizeof(Outcome) == 384 && sizeof(Tally) == 1008, "these are stored");

}  // namespace ensemble
