// What the scenarios share. Each prints "ready", waits for a fault from outside, and then prints
// one line "verdict NAME PASS|FAIL figure=value ...". A failing verdict also fails the job.
#pragma once

#include <algorithm>
#include <utility>

#include "harness/stint.hpp"
#include "harness/window.hpp"

namespace test {

inline constexpr double kBound = 5;

void verdict(const std::string& name, bool passed, const std::map<std::string, double>& figures);

// For `seconds`, and then on while the file `while=` exists.
inline Stint stint_of(double seconds) { return Stint(seconds, option("while", "")); }

// Says once that this rank's work has had a first result, which the faults wait for.
inline void announce_work() {
  static bool said = false;
  if (!std::exchange(said, true)) printf("rank %d is at work\n", me);
}

// The ranks that are left, once every silent machine has returned or been expelled.
class Survivors {
 public:
  Survivors() {
    CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &comm));
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_size(comm, &size);
  }
  ~Survivors() { MPI_Comm_free(&comm); }
  Survivors(const Survivors&) = delete;
  Survivors& operator=(const Survivors&) = delete;

  double reduce(double value, MPI_Op op) const {
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, op, comm));
    return value;
  }
  // Everyone's values that are not negative, sorted.
  std::vector<double> gather(double value) const {
    std::vector<double> all(size);
    CHECK_MPI(MPI_Allgather(&value, 1, MPI_DOUBLE, all.data(), 1, MPI_DOUBLE, comm));
    std::erase_if(all, [](double each) { return each < 0; });
    std::ranges::sort(all);
    return all;
  }

  MPI_Comm comm = MPI_COMM_NULL;
  int rank = 0;
  int size = 0;
};

}  // namespace test
