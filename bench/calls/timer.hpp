// Times one MPI call, or one small pattern of calls, at every rank together.
#pragma once

#include <mpi.h>

#include <functional>
#include <regex>
#include <string>

class Timer {
 public:
  // Only names that match `wanted` are timed, each for about `seconds`.
  Timer(const std::string& wanted, double seconds);

  // Collective. Rank 0 prints the name and the microseconds that one `step` takes at the slowest
  // rank, in the fastest of ten batches. A step is given its number in the batch.
  // Batches are multiples of `turn` steps, by default one for each rank.
  void time(const std::string& name, int bytes, const std::function<void(int)>& step,
            int turn = 0) const;
  bool wants(const std::string& name, int bytes) const;
  int opposite() const { return (rank + size / 2) % size; }

  int rank = 0;
  int size = 0;
  // The first and last ranks, which are as far apart as any, are each other's partners.
  int partner = MPI_PROC_NULL;

 private:
  std::regex wanted_;
  double seconds_;
};

// Ends the job if a result is wrong.
void require(bool is_right, const char* what);
// Sets a handler of the program's own, as a program that survives faults has.
void abort_on_error(MPI_Win win);

void time_collectives(const Timer& timer);
void time_files(const Timer& timer);
void time_messages(const Timer& timer);
void time_operations(const Timer& timer, const std::string& kind);
void time_threads(const Timer& timer);
void time_windows(const Timer& timer);
