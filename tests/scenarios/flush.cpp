// The last rank holds its own lock until it is struck. All others but rank 0, which dates the
// fault, are blocked in a flush to it with `bytes=` each outstanding.
#include "scenario.hpp"

using namespace test;

namespace {

// This rank's and its engine's.
double private_mib() {
  return static_cast<double>(memory_kib(getpid(), "RssAnon") + memory_kib(getppid(), "RssAnon")) /
         1024;
}

void beat_until_struck() {
  for (const double end = now() + number("patience", 300); now() < end; sleep_for(0.002)) {
    const double time = wall_clock();
    if (MPI_Ssend(&time, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD) != MPI_SUCCESS) return;
  }
  CHECK_MSG(false, "the target was never struck");
}

double last_beat(int target) {
  double last = 0;
  for (double time = 0;; last = time) {
    if (MPI_Recv(&time, 1, MPI_DOUBLE, target, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)) return last;
    announce_work();
  }
}

struct Blocked {
  double failed_at = -1;
  double later_call = 0;  // the longest
};

Blocked flush_against(Window& window, int target, const std::vector<char>& data) {
  const auto put = [&] {
    const int bytes = static_cast<int>(data.size());
    MPI_Put(data.data(), bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, window.win);
  };
  CHECK_MPI(window.lock(target, MPI_LOCK_SHARED));
  put();
  const int error = window.flush(target);
  Blocked result{wall_clock()};
  CHECK_MSG(error == MPIX_ERR_PROC_FAILED || error == MPIX_ERR_UNREACHABLE, "class %d", error);
  CHECK_CLASS(window.unlock(target), error);
  for (int i = 0; i < 20; ++i) {
    const double began = now();
    CHECK(window.epoch(target, put) != MPI_SUCCESS);
    result.later_call = std::max(result.later_call, now() - began);
  }
  return result;
}

}  // namespace

CASE(flush) {
  const std::vector<char> data(static_cast<std::size_t>(number("bytes", 1 << 20)), 1);
  Window window(static_cast<MPI_Aint>(data.size()));
  const int target = ranks - 1;
  if (me == target) window.hold(me);
  const double before = private_mib();
  announce_ready();
  if (me == target) {
    beat_until_struck();
    window.unlock(me);
    return;
  }
  const double struck = me == 0 ? last_beat(target) : 0;
  const Blocked blocked = me == 0 ? Blocked{} : flush_against(window, target, data);

  const Survivors survivors;
  const std::vector<double> failures = survivors.gather(blocked.failed_at);
  const double later_call = survivors.reduce(blocked.later_call, MPI_MAX);
  sleep_for(kBound - 1);  // engines give memory back on a timer
  const double kept = survivors.reduce(private_mib() - before, MPI_MAX);
  if (me != 0) return;
  const double worst = failures.back() - struck;
  // A later call that waited for a timeout of its own would take more than two seconds.
  verdict("flush", failures.front() > struck - 0.2 && worst < kBound && later_call < 1,
          {{"origins", failures.size()},
           {"median_s", failures[failures.size() / 2] - struck},
           {"worst_s", worst},
           {"later_call_s", later_call},
           {"kept_mib", kept}});
}
