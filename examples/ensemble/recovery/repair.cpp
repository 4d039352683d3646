// Erases what a holder that lost its lock left half written. That holder writes it again.
#include "recovery/repair.hpp"

#include <chrono>
#include <thread>
#include <vector>

#include "faults.hpp"

#ifdef TIDELOCK

namespace ensemble {
namespace {

void repair(const Window& window, int target) {
  int reports = 0;
  if (MPIX_Win_reclaim_count(window.win, target, &reports) || reports == 0) return;
  for (int report = 0; report < reports; ++report) {
    int origin = 0;
    int cause = 0;
    MPI_Count count = 0;
    MPIX_Win_reclaim_info(window.win, target, report, &origin, &cause, &count);
    std::vector<MPI_Aint> offsets(count);
    std::vector<MPI_Aint> lengths(count);
    std::vector<int> flags(count);
    if (const int error = MPIX_Win_reclaim_ranges(window.win, target, report, count, offsets.data(),
                                                  lengths.data(), flags.data()))
      MPI_Comm_call_errhandler(window.comm, error);
    MPI_Aint erased = 0;
    for (MPI_Count i = 0; i < count; ++i) {
      if (flags[i] != 0) continue;  // only an unflagged range is safe to roll back
      const auto bytes = static_cast<int>(lengths[i]);
      const std::vector<char> zeros(bytes);
      MPI_Put(zeros.data(), bytes, MPI_BYTE, target, offsets[i], bytes, MPI_BYTE, window.win);
      MPI_Win_flush(target, window.win);
      erased += bytes;
    }
    window.figures->count_reclaim(target, origin, cause, erased);
  }
  faults::at(faults::kRepair);
  MPIX_Win_repaired(window.win, target);
}

}  // namespace

void see_through(const Window& window, int target, int error, const Body& body) {
  while (error != MPI_SUCCESS) {
    if (error == MPIX_ERR_UNREACHABLE) {
      int found = 0;  // the probe is fatal once this side has been cut off for good
      MPI_Iprobe(target, 0, window.comm, &found, MPI_STATUS_IGNORE);
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    } else if (error != MPIX_ERR_LOCK_RECLAIMED && error != MPIX_ERR_LOCK_LOST) {
      MPI_Comm_call_errhandler(window.comm, error);  // after a death, the team starts again
    }
    error = epoch(window.win, target, [&] { repair(window, target); });
    if (!error) error = epoch(window.win, target, body);
  }
}

}  // namespace ensemble

#endif
