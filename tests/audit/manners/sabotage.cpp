// Breaks the one promise that $SABOTAGE names, to show that the staged meetings can fail.
#include <mpi-ext.h>

#include <functional>
#include <utility>
#include <vector>

#include "audit/defect.hpp"

using audit::wanted;

namespace {

std::vector<std::function<int()>> withheld;
int told_by = MPI_PROC_NULL;
int told = MPI_PROC_NULL;

int withhold(const std::function<int()>& call) {
  if (!wanted("lock_unannounced") && !wanted("request_withheld")) return call();
  withheld.push_back(call);
  return MPI_SUCCESS;
}

void release() {
  for (const auto& call : std::exchange(withheld, {})) call();
}

// Lets the rank that was told of this one's lock draw first, so that the very first meeting fails.
void draw_after_the_told(int target, MPI_Win win) {
  constexpr int kCue = 1;
  PMPI_Recv(nullptr, 0, MPI_BYTE, told, kCue, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  release();
  PMPI_Win_flush(target, win);
  PMPI_Send(nullptr, 0, MPI_BYTE, told_by, kCue, MPI_COMM_WORLD);
}

}  // namespace

int MPI_Win_lock(int type, int target, int assertion, MPI_Win win) {
  return withhold([=] { return PMPI_Win_lock(type, target, assertion, win); });
}

int MPI_Fetch_and_op(const void* data, void* old, MPI_Datatype type, int target, MPI_Aint at,
                     MPI_Op op, MPI_Win win) {
  const int result =
      withhold([=] { return PMPI_Fetch_and_op(data, old, type, target, at, op, win); });
  if (wanted("lock_unannounced")) draw_after_the_told(target, win);
  return result;
}

int MPI_Win_flush(int target, MPI_Win win) { return release(), PMPI_Win_flush(target, win); }
int MPI_Win_unlock(int target, MPI_Win win) { return release(), PMPI_Win_unlock(target, win); }

int MPI_Send(const void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm) {
  if (!wanted("lock_unannounced")) release();
  told = peer;
  return PMPI_Send(data, count, type, peer, tag, comm);
}

int MPI_Recv(void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
             MPI_Status* status) {
  told_by = peer;
  return PMPI_Recv(data, count, type, peer, tag, comm, status);
}

int MPI_Win_fence(int assertion, MPI_Win win) {
  const int result = PMPI_Win_fence(assertion, win);
  return wanted("fence_succeeds") ? MPI_SUCCESS : result;
}

int MPIX_Win_reclaim_ranges(MPI_Win win, int target, int index, MPI_Count max, MPI_Aint offsets[],
                            MPI_Aint lengths[], int flags[]) {
  const int result = PMPIX_Win_reclaim_ranges(win, target, index, max, offsets, lengths, flags);
  if (wanted("direct_store_unflagged")) flags[0] = 0;
  return result;
}
