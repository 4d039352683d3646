// Stands between a program and the library, and breaks the one promise that $SABOTAGE names.
#include <mpi-ext.h>
#include <unistd.h>

#include <cstdint>
#include <string>
#include <utility>

#include "audit/defect.hpp"

using audit::once;
using audit::wanted;

namespace {

// What an exclusive holder put in the token, and what it found there as it took that out.
std::uint64_t token_put = 0;
const std::uint64_t* token_found = nullptr;

// From the twentieth call on, since a later write may hide a single slip.
bool often(std::string_view defect) {
  static int calls = 0;
  return wanted(defect) && audit::my_rank() == 1 && ++calls >= 20;
}

int spoil(std::string_view defect, void* buffer, int result) {
  if (once(defect)) *static_cast<char*>(buffer) ^= 1;
  return result;
}

}  // namespace

int MPI_Win_lock(int type, int target, int assertion, MPI_Win win) {
  const bool weak = wanted("lock_shared") && target != audit::my_rank();
  return PMPI_Win_lock(weak ? MPI_LOCK_SHARED : type, target, assertion, win);
}

int MPI_Fetch_and_op(const void* data, void* old, MPI_Datatype type, int target, MPI_Aint at,
                     MPI_Op op, MPI_Win win) {
  if (wanted("lock_shared") && op == MPI_REPLACE) {
    const std::uint64_t token = *static_cast<const std::uint64_t*>(data);
    if (token != 0) token_put = token;
    token_found = token != 0 ? nullptr : static_cast<const std::uint64_t*>(old);
  }
  return PMPI_Fetch_and_op(data, old, type, target, at, op, win);
}

int MPI_Win_flush(int target, MPI_Win win) {
  if (once("flush_fails_alone")) return MPIX_ERR_LOCK_LOST;
  return PMPI_Win_flush(target, win);
}

int MPI_Win_unlock(int target, MPI_Win win) {
  const int result = PMPI_Win_unlock(target, win);
  const std::uint64_t* found = std::exchange(token_found, nullptr);
  if (found && *found != token_put) audit::planted();
  if (once("long_wait")) sleep(2);
  if (once("false_death")) return MPIX_ERR_PROC_FAILED;
  if (once("false_silence")) return MPIX_ERR_UNREACHABLE;
  static int unlocks = 0;
  return often("refused_but_applied") && ++unlocks % 5 == 0 ? MPIX_ERR_LOCK_RECLAIMED : result;
}

int MPI_Put(const void* data, int count, MPI_Datatype type, int target, MPI_Aint at,
            int target_count, MPI_Datatype target_type, MPI_Win win) {
  if (often("lost_put")) return MPI_SUCCESS;
  if (often("filled_gaps")) target_count = count, target_type = type;
  return PMPI_Put(data, count, type, target, at, target_count, target_type, win);
}

int MPI_Accumulate(const void* data, int count, MPI_Datatype type, int target, MPI_Aint at,
                   int target_count, MPI_Datatype target_type, MPI_Op op, MPI_Win win) {
  if (op == MPI_SUM && once("applied_twice")) {
    PMPI_Accumulate(data, count, type, target, at, target_count, target_type, op, win);
  }
  return PMPI_Accumulate(data, count, type, target, at, target_count, target_type, op, win);
}

int MPI_Recv(void* data, int count, MPI_Datatype type, int source, int tag, MPI_Comm comm,
             MPI_Status* status) {
  return spoil("wrong_message", data, PMPI_Recv(data, count, type, source, tag, comm, status));
}

int MPI_Allgather(const void* mine, int count, MPI_Datatype type, void* all, int each,
                  MPI_Datatype all_type, MPI_Comm comm) {
  return spoil("wrong_gather", all, PMPI_Allgather(mine, count, type, all, each, all_type, comm));
}

int MPI_Bcast(void* data, int count, MPI_Datatype type, int root, MPI_Comm comm) {
  return spoil("wrong_broadcast", data, PMPI_Bcast(data, count, type, root, comm));
}

int MPI_File_write_all(MPI_File file, const void* data, int count, MPI_Datatype type,
                       MPI_Status* status) {
  return PMPI_File_write_all(file, data, count - once("short_file"), type, status);
}

int MPIX_Win_checkpoint(MPI_Win win, const char* name, MPI_Count step) {
  static int calls = 0;
  if (wanted("stale_checkpoint") && ++calls > 2) return MPI_SUCCESS;
  return PMPIX_Win_checkpoint(win, name, step);
}

int MPIX_Win_restore(MPI_Win win, const char* name, MPI_Count* step) {
  const int result = PMPIX_Win_restore(win, wanted("lost_checkpoint") ? "other" : name, step);
  if (wanted("torn_checkpoint") && result == MPI_SUCCESS) {
    char* base = nullptr;
    MPI_Aint* size = nullptr;
    int found = 0;
    PMPI_Win_get_attr(win, MPI_WIN_BASE, static_cast<void*>(&base), &found);
    PMPI_Win_get_attr(win, MPI_WIN_SIZE, static_cast<void*>(&size), &found);
    base[*size - 8] ^= 1;
  }
  return result;
}

int MPIX_Checkpoint_drop(const char* name) {
  return wanted("undropped") ? MPI_SUCCESS : PMPIX_Checkpoint_drop(name);
}
