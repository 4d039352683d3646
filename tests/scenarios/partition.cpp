// All ranks read and write each other's windows for `seconds=`, and on while the file `while=`
// exists. Meanwhile the network is cut or a machine is restarted. Each side prints a verdict; with
// no majority, one for each of its machines.
#include <random>

#include "scenario.hpp"

using namespace test;

namespace {

constexpr Cell kMark = 42;

// Returns the longest epoch.
double visit_everyone(Window& window) {
  std::mt19937 random(me);
  double longest = 0;
  std::size_t listed = 0;
  for (const Stint stint = stint_of(number("seconds", 30)); stint.lasts(); sleep_for(0.002)) {
    const int target = static_cast<int>(random() % ranks);
    const double began = now();
    Cell mark = kMark;
    const int error = window.epoch(target, [&] {
      window.get(target, 0, &mark);
      window.flush(target);
      window.add(target, 1, 1);
    });
    longest = std::max(longest, now() - began);
    announce_work();
    CHECK_MSG(mark == kMark, "rank %d served an empty window (error %d)", target, error);
    if (const std::vector<int> failed = window.failed(); failed.size() != listed) {
      std::string line;
      for (const int rank : failed) line += " " + std::to_string(rank);
      printf("rank %d lists as failed:%s\n", me, line.c_str());
      listed = failed.size();
    }
  }
  return longest;
}

}  // namespace

CASE(partition) {
  Window window;
  std::memcpy(window.base, &kMark, kCell);
  MPI_Comm machine = MPI_COMM_NULL;
  int rank_on_machine = 0;
  CHECK_MPI(MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine));
  MPI_Comm_rank(machine, &rank_on_machine);
  MPI_Comm_free(&machine);
  announce_ready();
  const double longest = visit_everyone(window);
  const double began = now();
  MPI_Barrier(MPI_COMM_WORLD);  // may fail, but must return
  const double barrier_took = now() - began;
  const std::vector<int> failed = window.failed();

  MPI_Comm rest = MPI_COMM_NULL;
  if (MPIX_Comm_shrink(MPI_COMM_WORLD, &rest) != MPI_SUCCESS) {
    // Only ranks that were really lost, or expelled along with this one, may be listed here.
    const bool passed = longest < kBound && 2 * static_cast<int>(failed.size()) < ranks;
    if (passed && rank_on_machine != 0) return;
    return verdict("minority", passed, {{"failed", failed.size()}, {"longest_s", longest}});
  }
  MPI_Comm_free(&rest);
  const Survivors survivors;
  const std::vector<double> living = survivors.gather(me);
  const auto lives = [&](int rank) { return std::ranges::binary_search(living, rank); };
  const double wrong = survivors.reduce(std::ranges::any_of(failed, lives), MPI_SUM);
  const double worst = survivors.reduce(longest, MPI_MAX);
  if (survivors.rank != 0) return;
  verdict("majority", wrong == 0 && worst < kBound && 2 * survivors.size > ranks,
          {{"failed", ranks - survivors.size}, {"longest_s", worst}, {"barrier_s", barrier_took}});
}
