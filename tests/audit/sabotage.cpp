// Stands between the workload and the library, and breaks the one promise that $SABOTAGE names.
// It shows that the checker can fail.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

#include "audit/defect.hpp"
#include "audit/round.hpp"

using audit::my_rank;
using audit::once;
using audit::wanted;

namespace {

bool exclusive = false, wrote = false, fetched = false;
int rounds = 0;

// Returns once the epoch's earlier operations have been applied too.
audit::Word read_word(int target, MPI_Aint at, MPI_Win win) {
  audit::Word word = 0;
  MPI_Request request;
  PMPI_Rget(&word, 1, MPI_UINT64_T, target, at, 1, MPI_UINT64_T, win, &request);
  PMPI_Wait(&request, MPI_STATUS_IGNORE);
  return word;
}

}  // namespace

int MPI_Win_lock(int type, int target, int assertion, MPI_Win win) {
  exclusive = type == MPI_LOCK_EXCLUSIVE;
  wrote = fetched = false;
  return PMPI_Win_lock(type, target, assertion, win);
}

int MPI_Win_flush(int target, MPI_Win win) {
  const int result = PMPI_Win_flush(target, win);
  if (wanted("lock_let_go") && exclusive && result == MPI_SUCCESS) {
    const audit::Word entered = read_word(target, audit::kEntered, win);
    PMPI_Win_unlock(target, win);
    usleep(1000);
    PMPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    // Only rounds that fetch can see that another holder came in.
    if (fetched && read_word(target, audit::kEntered, win) != entered) audit::planted();
  }
  return result;
}

int MPI_Fetch_and_op(const void* data, void* old, MPI_Datatype type, int target, MPI_Aint at,
                     MPI_Op op, MPI_Win win) {
  fetched = true;
  return PMPI_Fetch_and_op(data, old, type, target, at, op, win);
}

int MPI_Win_unlock(int target, MPI_Win win) {
  const int result = PMPI_Win_unlock(target, win);
  if (once("long_wait")) sleep(2);
  if (once("false_death")) return MPIX_ERR_PROC_FAILED;
  if (wrote && once("refused_but_applied")) return MPIX_ERR_LOCK_RECLAIMED;
  return result;
}

int MPI_Put(const void* data, int count, MPI_Datatype type, int target, MPI_Aint at,
            int target_count, MPI_Datatype target_type, MPI_Win win) {
  wrote = true;
  if (at >= audit::kLanes && once("lost_put")) return MPI_SUCCESS;
  if (at == audit::kComb.start && wanted("filled_gaps")) target_count = count, target_type = type;
  const int result = PMPI_Put(data, count, type, target, at, target_count, target_type, win);
  // The defects of reports need a holder that dies with its writes applied.
  const bool doomed = std::string_view(getenv("SABOTAGE")).starts_with("report_") && my_rank() == 1;
  if (at >= audit::kLanes && ++rounds > 20 && doomed && exclusive && target != 1) {
    read_word(target, audit::kTotal, win);
    raise(SIGKILL);
  }
  return result;
}

int MPI_Accumulate(const void* data, int count, MPI_Datatype type, int target, MPI_Aint at,
                   int target_count, MPI_Datatype target_type, MPI_Op op, MPI_Win win) {
  static const audit::Word half = audit::kUnit >> 32;
  if (at == audit::kTotal && once("torn_element")) data = &half;
  if (at == audit::kTotal && once("applied_twice")) {
    PMPI_Accumulate(data, count, type, target, at, target_count, target_type, op, win);
  }
  return PMPI_Accumulate(data, count, type, target, at, target_count, target_type, op, win);
}

int MPIX_Win_reclaim_ranges(MPI_Win win, int target, int index, MPI_Count max, MPI_Aint offsets[],
                            MPI_Aint lengths[], int flags[]) {
  const int result = PMPIX_Win_reclaim_ranges(win, target, index, max, offsets, lengths, flags);
  if (max > 0 && wanted("report_too_short")) lengths[max - 1] -= 8;
  if (max > 0 && wanted("report_too_long")) lengths[max - 1] += 8;
  return result;
}

int MPIX_Win_reclaim_count(MPI_Win win, int target, int* count) {
  const int result = PMPIX_Win_reclaim_count(win, target, count);
  if (wanted("report_hidden")) *count = 0;
  return result;
}
