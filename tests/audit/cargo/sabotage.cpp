// Breaks the one promise that $SABOTAGE names, to show that the cargo checker can fail.
#include <mpi-ext.h>
#include <signal.h>

#include <utility>

#include "audit/cargo/goods.hpp"
#include "audit/defect.hpp"

using audit::my_rank;
using audit::once;
using audit::wanted;

namespace {

char* read_into = nullptr;  // by this epoch's get
bool wrote = false;
bool flushed = false;
char* allocated = nullptr;

// Its defects need a report, so rank 1 dies with a put applied.
bool wants_a_report() { return std::string_view(getenv("SABOTAGE")).starts_with("report_"); }

}  // namespace

int MPI_Win_allocate(MPI_Aint size, int unit, MPI_Info info, MPI_Comm comm, void* base,
                     MPI_Win* win) {
  // A child does share this kind of window.
  const auto allocate = wanted("shared_with_child") ? PMPI_Win_allocate_shared : PMPI_Win_allocate;
  const int result = allocate(size, unit, info, comm, base, win);
  allocated = *static_cast<char**>(base);
  return result;
}

int MPI_Put(const void* data, int count, MPI_Datatype type, int target, MPI_Aint at, int,
            MPI_Datatype, MPI_Win win) {
  wrote = true;
  if (wanted("tail_lost") && my_rank() == 1) count--;
  const int result = PMPI_Put(data, count, type, target, at, count, type, win);
  static int puts = 0;
  if (wants_a_report() && my_rank() == 1 && ++puts == 20) {
    audit::Word word = 0;
    MPI_Request request;
    PMPI_Rget(&word, 1, type, target, at, 1, type, win, &request);
    PMPI_Wait(&request, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  return result;
}

int MPI_Accumulate(const void* data, int count, MPI_Datatype type, int target, MPI_Aint at, int,
                   MPI_Datatype, MPI_Op op, MPI_Win win) {
  if (wanted("frame_repeated")) PMPI_Accumulate(data, 512, type, target, at, 512, type, op, win);
  return PMPI_Accumulate(data, count, type, target, at, count, type, op, win);
}

int MPI_Get(void* data, int count, MPI_Datatype type, int target, MPI_Aint at, int, MPI_Datatype,
            MPI_Win win) {
  read_into = static_cast<char*>(data);
  return PMPI_Get(data, count, type, target, at, count, type, win);
}

int MPI_Win_flush(int target, MPI_Win win) {
  flushed = true;
  return PMPI_Win_flush(target, win);
}

int MPI_Win_unlock(int target, MPI_Win win) {
  const int result = PMPI_Win_unlock(target, win);
  char* read = std::exchange(read_into, nullptr);
  const bool put = std::exchange(wrote, false);
  const bool saved = std::exchange(flushed, false);
  if (read && once("one_bit_read")) read[100] ^= 1;
  // After a flush the read has succeeded, so zeros in it break another promise.
  if (read && once(saved ? "saved_read_zeroed" : "failed_read_zeroed")) {
    return memset(read, 0, 64), MPIX_ERR_UNREACHABLE;
  }
  if (read && once("told_of_nothing")) return MPIX_ERR_LOCK_RECLAIMED;
  if (put && once("lost_but_unreported")) return MPIX_ERR_LOCK_LOST;
  if (saved && once("lost_after_a_flush")) return MPIX_ERR_LOCK_LOST;
  if (once("long_wait")) sleep(2);
  return result;
}

int MPI_Isend(const void* data, int count, MPI_Datatype type, int peer, int tag, MPI_Comm comm,
              MPI_Request* request) {
  if (once("message_repeated")) {
    const auto* words = static_cast<const char*>(data);
    static const std::vector<char> copy(words, words + count * 8);
    MPI_Request extra;
    PMPI_Isend(copy.data(), count, type, peer, tag, comm, &extra);
    PMPI_Request_free(&extra);
  }
  return PMPI_Isend(data, count - once("message_cut"), type, peer, tag, comm, request);
}

int MPI_Iallreduce(const void* in, void* out, int count, MPI_Datatype type, MPI_Op op,
                   MPI_Comm comm, MPI_Request* request) {
  if (wanted("wrong_sum") && my_rank() == 1) static_cast<char*>(const_cast<void*>(in))[800] ^= 1;
  return PMPI_Iallreduce(in, out, count, type, op, comm, request);
}

// Rank 1 takes itself for expelled, and so leaves without a lock on its own memory.
int MPIX_Comm_agree(MPI_Comm comm, int* flag) {
  const int result = PMPIX_Comm_agree(comm, flag);
  if (!wanted("outcast_overwritten") || my_rank() != 1) return result;
  allocated[5000] ^= 1;
  return MPIX_ERR_UNREACHABLE;
}

int MPIX_Win_reclaim_count(MPI_Win win, int target, int* count) {
  const int result = PMPIX_Win_reclaim_count(win, target, count);
  return target == 1 && once("served_when_expelled") ? MPIX_ERR_UNREACHABLE : result;
}

int MPIX_Win_reclaim_ranges(MPI_Win win, int target, int index, MPI_Count max, MPI_Aint offsets[],
                            MPI_Aint lengths[], int flags[]) {
  const int result = PMPIX_Win_reclaim_ranges(win, target, index, max, offsets, lengths, flags);
  if (max > 0 && wanted("report_a_word_short")) lengths[max - 1] -= 8;
  if (max > 0 && wanted("report_a_byte_long")) lengths[max - 1] += 1;
  if (max > 0 && wanted("report_says_rewritten")) flags[0] |= MPIX_RANGE_REWRITTEN;
  return result;
}
