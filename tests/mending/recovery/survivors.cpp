// Try, agree, shrink, and try again.
#include "recovery/survivors.hpp"

#include <fmt/format.h>

namespace ensemble {
namespace {

MPI_Comm remaining = MPI_COMM_WORLD;

}  // namespace

MPI_Comm survivors() { return remaining; }

void set_survivors(MPI_Comm comm) { remaining = comm; }

bool is_first_survivor() {
  int index = 0;
  MPI_Comm_rank(remaining, &index);
  return index == 0;
}

State state_of_regular(int rank) {
  if (rank == world_rank()) return State::kLive;
  const int index = index_of_regular(rank);
  return index < 0 ? State::kFailed : state_of(all_regulars(), index);
}

int checked(int error) {
#ifdef TIDELOCK
  for (const int fault :
       std::initializer_list<int>{MPIX_ERR_PROC_FAILED, MPIX_ERR_PROC_FAILED_PENDING,
                                  MPIX_ERR_REVOKED, MPIX_ERR_UNREACHABLE, MPIX_ERR_LOCK_LOST,
                                  MPIX_ERR_LOCK_RECLAIMED, MPIX_ERR_NO_SPARE, MPI_ERR_SPAWN}) {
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

bool succeeded(int error) {
  if (checked(error) == MPIX_ERR_UNREACHABLE) leave_job();
  return error == MPI_SUCCESS;
}

Health health_of(MPI_Comm comm, int index) {
  int health = MPIX_HEALTH_GOOD;
  checked(MPIX_Comm_rank_health(comm, index, &health));
  return health == MPIX_HEALTH_GOOD   ? Health::kGood
         : health == MPIX_HEALTH_SLOW ? Health::kSlow
                                      : Health::kDraining;
}

State state_of(MPI_Comm comm, int index) {
  int state = MPIX_RANK_LIVE;
  checked(MPIX_Comm_rank_state(comm, index, &state));
  return state == MPIX_RANK_LIVE          ? State::kLive
         : state == MPIX_RANK_PAUSED      ? State::kPaused
         : state == MPIX_RANK_UNREACHABLE ? State::kUnreachable
                                          : State::kFailed;
}

// A probe fails once the silence has outlasted --expel-after on a side without a majority.
void leave_if_cut_off_from(MPI_Comm comm, int index) {
  int found = 0;
  if (state_of(comm, index) == State::kUnreachable)
    succeeded(MPI_Iprobe(index, 0, comm, &found, MPI_STATUS_IGNORE));
}

bool all_agree(MPI_Comm comm, bool agrees) {
  int flag = agrees;
  return !checked(MPIX_Comm_agree(comm, &flag)) && flag;
}

void together(const std::function<bool()>& attempt) {
  for (;;) {
    const bool is_done = attempt();
    if (!is_done) checked(MPIX_Comm_revoke(remaining));  // frees those who wait for this rank
    if (all_agree(remaining, is_done)) return;
    if (checked(MPIX_Comm_shrink(remaining, &remaining))) leave_job();
  }
}

#else

bool succeeded(int error) { return !checked(error); }
bool all_agree(MPI_Comm, bool agrees) { return agrees; }
void leave_if_cut_off_from(MPI_Comm, int) {}
Health health_of(MPI_Comm, int) { return Health::kGood; }
State state_of(MPI_Comm, int) { return State::kLive; }

void together(const std::function<bool()>& attempt) {
  attempt();
  MPI_Barrier(remaining);
}

#endif

}  // namespace ensemble
