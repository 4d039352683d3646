// Breaks the one promise that $SABOTAGE names, to show that the staged meetings can fail.
#include <mpi-ext.h>

#include <functional>
#include <utility>
#include <vector>

#include "audit/defect.hpp"

using audit::wanted;

namespace {

constexpr int kOvertaken = 1;  // a tag
std::vector<std::function<int()>> withheld;
int announcer = MPI_PROC_NULL;  // the rank that said it had the lock, and waits to be overtaken

int withhold(const std::function<int()>& call) {
  if (!wanted("lock_unannounced") && !wanted("request_withheld")) return call();
  withheld.push_back(call);
  return MPI_SUCCESS;
}

void release() {
  for (const auto& call : std::exchange(withheld, {})) call();
}

}  // namespace

int MPI_Win_lock(int type, int target, int assertion, MPI_Win win) {
  return withhold([=] { return PMPI_Win_lock(type, target, assertion, win); });
}

int MPI_Fetch_and_op(const void* data, void* old, MPI_Datatype type, int target, MPI_Aint at,
                     MPI_Op op, MPI_Win win) {
  return withhold([=] { return PMPI_Fetch_and_op(data, old, type, target, at, op, win); });
}

int MPI_Win_flush(int target, MPI_Win win) { return release(), PMPI_Win_flush(target, win); }

int MPI_Win_unlock(int target, MPI_Win win) {
  release();
  const int result = PMPI_Win_unlock(target, win);
  const int waiting = std::exchange(announcer, MPI_PROC_NULL);
  PMPI_Send(nullptr, 0, MPI_BYTE, waiting, kOvertaken, MPI_COMM_WORLD);
  return result;
}

int MPI_Recv(void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
             MPI_Status* status) {
  if (wanted("lock_unannounced")) announcer = peer;
  return PMPI_Recv(data, count, type, peer, tag, comm, status);
}

int MPI_Send(const void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm) {
  if (!wanted("lock_unannounced")) return release(), PMPI_Send(data, count, type, peer, tag, comm);
  PMPI_Send(data, count, type, peer, tag, comm);
  return PMPI_Recv(nullptr, 0, MPI_BYTE, peer, kOvertaken, comm, MPI_STATUS_IGNORE);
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
