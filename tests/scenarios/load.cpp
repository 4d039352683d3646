// All ranks run epochs on each other for `seconds=`, flat out or with `rest=` seconds between them.
// Any error or report fails it, unless `tolerant=1`. Every `tally=` seconds each rank prints
// totals. With `hot=1` every epoch is one addition at rank 0. They go on while the file `while=`
// exists.
#include <random>

#include "scenario.hpp"

using namespace test;

namespace {

constexpr int kStrip = 2048;  // cells

struct Load {
  // Adds one to cell 0 of the target: by get-flush-put, or in a single message with a halo strip.
  int run_epoch(int target) {
    if (const int error = window.lock(target)) return error;
    std::vector<Report> found;
    const bool long_epoch = !hot && random() % 4 == 0;
    if (long_epoch || told[target]) window.try_reports(target, &found);
    if (!found.empty() && MPIX_Win_repaired(window.win, target) == MPI_SUCCESS) {
      reports += static_cast<double>(found.size());
    }
    if (long_epoch) {
      Cell value = 0;
      window.get(target, 0, &value);
      window.flush(target);
      window.put(target, 0, value + 1);
    } else {
      const int cells = hot ? 1 : 1 << random() % 12;
      MPI_Put(strip.data(), cells, MPI_INT64_T, target, kCell, cells, MPI_INT64_T, window.win);
      window.add(target, 0, 1);
    }
    return window.unlock(target);
  }

  void step() {
    const int target = static_cast<int>(random() % (hot || random() % 4 == 0 ? 1 : ranks));
    const double began = now();
    const int error = run_epoch(target);
    longest = std::max(longest, now() - began);
    told[target] = error == MPIX_ERR_LOCK_RECLAIMED;
    ++(error == MPI_SUCCESS ? epochs : errors);
    if (error != MPI_SUCCESS && number("tolerant", 0) == 0 && errors <= 3) {
      printf("rank %d got error %d from rank %d at %.3f\n", me, error, target, wall_clock());
    }
  }

  const bool hot = number("hot", 0) != 0;
  Window window{(kStrip + 1) * kCell};
  std::mt19937 random{static_cast<unsigned>(me)};
  const std::vector<Cell> strip = std::vector<Cell>(kStrip, me);
  std::vector<bool> told = std::vector<bool>(ranks);
  double epochs = 0;
  double errors = 0;
  double reports = 0;
  double longest = 0;
};

}  // namespace

CASE(load) {
  Load load;
  const double rest = number("rest", 0);
  const double tally = number("tally", 1e9);
  announce_ready();
  const Stint stint = stint_of(number("seconds", 60));
  for (double tally_due = now() + tally; stint.lasts();) {
    load.step();
    announce_work();
    if (rest > 0) sleep_for(rest);
    if (now() < tally_due) continue;
    printf("tally %d %.0f %.0f\n", me, 2 * load.epochs, load.reports);
    tally_due = now() + tally;
  }
  const Survivors survivors;
  const double epochs = survivors.reduce(load.epochs, MPI_SUM);
  const double errors = survivors.reduce(load.errors, MPI_SUM);
  const double reports = survivors.reduce(load.reports, MPI_SUM);
  const double longest = survivors.reduce(load.longest, MPI_MAX);
  const double counted = survivors.reduce(static_cast<double>(load.window.peek(0)), MPI_SUM);
  const double open =
      survivors.reduce(static_cast<double>(load.window.reports(me).size()), MPI_SUM);
  const bool clean = errors + reports + open == 0 && survivors.size == ranks && counted == epochs;
  if (survivors.rank != 0) return;
  verdict("load", clean || number("tolerant", 0) != 0,
          {{"epochs", epochs},
           {"counted", counted},
           {"errors", errors},
           {"reports", reports + open},
           {"lost", ranks - survivors.size},
           {"longest_s", longest}});
}
