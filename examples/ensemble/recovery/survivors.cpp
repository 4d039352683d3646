// Try, agree, shrink, and try again.
#include "recovery/survivors.hpp"

#include <fmt/format.h>

namespace ensemble {
namespace {

MPI_Comm remaining = MPI_COMM_WORLD;

}  // namespace

MPI_Comm survivors() { return remaining; }

int checked(int error) {
#ifdef TIDELOCK
  for (const int fault :
       {MPIX_ERR_PROC_FAILED, MPIX_ERR_PROC_FAILED_PENDING, MPIX_ERR_REVOKED, MPIX_ERR_UNREACHABLE,
        MPIX_ERR_LOCK_LOST, MPIX_ERR_LOCK_RECLAIMED, MPIX_ERR_NO_SPARE}) {
    if (error == fault) return error;
  }
#endif
  if (error == MPI_SUCCESS) return error;
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(error, text, &length);
  fmt::print(stderr, "rank {}: {}\n", world_rank(), text);
  return MPI_Abort(MPI_COMM_WORLD, 1);
}

void leave_job() {
  fmt::print(stderr, "rank {} stops: its machine is no longer part of the job\n", world_rank());
  std::exit(0);
}

#ifdef TIDELOCK

State state_of(int rank) {
  int state = MPIX_RANK_LIVE;
  if (rank != world_rank()) checked(MPIX_Comm_rank_state(MPI_COMM_WORLD, rank, &state));
  return state == MPIX_RANK_LIVE          ? State::kLive
         : state == MPIX_RANK_PAUSED      ? State::kPaused
         : state == MPIX_RANK_UNREACHABLE ? State::kUnreachable
                                          : State::kFailed;
}

void together(const std::function<bool()>& attempt) {
  for (;;) {
    int succeeded = attempt();
    if (!succeeded) checked(MPIX_Comm_revoke(remaining));  // frees those who wait for this rank
    if (!checked(MPIX_Comm_agree(remaining, &succeeded)) && succeeded) return;
    if (checked(MPIX_Comm_shrink(remaining, &remaining))) leave_job();
  }
}

#else

State state_of(int) { return State::kLive; }

void together(const std::function<bool()>& attempt) {
  attempt();
  MPI_Barrier(remaining);
}

#endif

}  // namespace ensemble
