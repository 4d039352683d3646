// Shrink, try, agree, and repeat until an attempt succeeds on every survivor.
#include "recovery/gathering.hpp"

#include "faults.hpp"

namespace ensemble {

Gathering::Gathering() {
  MPI_Comm_dup(MPI_COMM_WORLD, &survivors_);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(survivors_, MPI_ERRORS_RETURN);
}

bool Gathering::publish(Queue& queue, Report& report) {
  report.work_ended();
  const std::vector<Result> results = queue.complete_ledger();
  for (;;) {
    shrink();
    faults::at(faults::kGather);
    struct {
      int members, rank;
    } longest{static_cast<int>(results.size()), 0};
    MPI_Comm_rank(survivors_, &longest.rank);
    bool succeeded =
        !checked(MPI_Allreduce(MPI_IN_PLACE, &longest, 1, MPI_2INT, MPI_MAXLOC, survivors_));
    if (succeeded && longest.members > 0)
      succeeded = report.publish(survivors_, longest.rank, results);
    if (all_succeeded(succeeded)) return longest.members > 0;
  }
}

#ifdef TIDELOCK

void Gathering::shrink() {
  MPI_Comm smaller = MPI_COMM_NULL;
  if (checked(MPIX_Comm_shrink(survivors_, &smaller))) leave_job();
  MPI_Comm_free(&survivors_);
  survivors_ = smaller;
}

bool Gathering::all_succeeded(bool succeeded) {
  if (!succeeded) checked(MPIX_Comm_revoke(survivors_));  // frees those still in a collective
  int flag = succeeded;
  return !checked(MPIX_Comm_agree(survivors_, &flag)) && flag;
}

#else

void Gathering::shrink() {}
bool Gathering::all_succeeded(bool succeeded) { return succeeded; }

#endif

}  // namespace ensemble
