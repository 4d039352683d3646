// Series of deaths at random moments, each followed by a respawn.
#include <csignal>
#include <ctime>
#include <random>

#include "spawning/promises.hpp"

using namespace test;

namespace {

void die_within(double seconds, int seed) {
  std::mt19937 random(seed);
  sigevent death{};
  death.sigev_notify = SIGEV_SIGNAL;
  death.sigev_signo = SIGKILL;
  itimerspec when{};
  when.it_value.tv_nsec =
      std::uniform_int_distribution(1L, static_cast<long>(seconds * 1e9))(random);
  timer_t timer{};
  CHECK(timer_create(CLOCK_MONOTONIC, &death, &timer) == 0);
  CHECK(timer_settime(timer, 0, &when, nullptr) == 0);
}

bool is_whole(MPI_Comm comm) {
  int flag = 1;
  const int error = MPIX_Comm_agree(comm, &flag);
  CHECK(error == MPI_SUCCESS || error == MPIX_ERR_PROC_FAILED);
  return error == MPI_SUCCESS;
}

}  // namespace

// In each round one rank dies, and a second one at some moment of the respawn that follows.
// With `keep=1` the last rank never dies, and shows its times and how its memory grows.
CASE(storm) {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&comm));
  if (comm == MPI_COMM_NULL) CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &comm));
  const int rank = rank_in(comm);
  const int mortals = size_of(comm) - static_cast<int>(number("keep", 0));
  const int rounds = static_cast<int>(number("rounds", 30));
  std::vector<double> times;
  for (int round = 0;;) {
    bool is_doomed = false;
    if (is_whole(comm)) {
      CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &round, 1, MPI_INT, MPI_MAX, comm));
      exercise_messages(comm, 100);
      exercise_window(comm, "allocate");
      if (rank == mortals && round > 0 && round % (rounds / 5) == 0) {
        std::ranges::sort(times);
        printf("round %d: %ld KiB, and a respawn takes %.1f ms, at most %.1f\n", round,
               memory_kib(getpid(), "VmRSS"), 1e3 * times[times.size() / 2], 1e3 * times.back());
        times.clear();
      }
      if (round++ == rounds) break;
      is_whole(comm);  // so that no death falls in the exercises
      if (rank == round % mortals) raise(SIGKILL);
      is_doomed = rank == round / 2 % 3;
      if (is_doomed) die_within(number("within", 0.01), round);
    }
    const double began = now();
    MPI_Comm old = comm;
    CHECK_MPI(MPIX_Comm_respawn(old, &comm));
    times.push_back(now() - began);
    if (rank == mortals) printf("respawned in %.3f s\n", times.back());
    CHECK_MPI(MPI_Comm_free(&old));
    CHECK_EQ(rank_in(comm), rank);
    if (is_doomed) raise(SIGKILL);
  }
}

// The last rank's segment is captured long before the others', and it often dies in between.
CASE(deaths_in_background_saves) {
  MPI_Comm comm = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&comm));
  if (comm == MPI_COMM_NULL) CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &comm));
  const bool is_doomed = rank_in(comm) == size_of(comm) - 1;
  for (int round = 0;; ++round) {
    CHECK_MPI(MPI_Bcast(&round, 1, MPI_INT, 0, comm));
    if (round == static_cast<int>(number("rounds", 30))) break;
    void* base = nullptr;
    MPI_Win win = MPI_WIN_NULL;
    CHECK_MPI(MPI_Win_allocate(is_doomed ? 8 : 16 << 20, 1, MPI_INFO_NULL, comm, &base, &win));
    CHECK_MPI(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
    is_whole(comm);  // so that no death falls in the creation
    if (is_doomed) die_within(number("within", 0.01), 7919 * (round + 1));
    int error = MPI_SUCCESS;
    while (error == MPI_SUCCESS) {
      MPI_Request request = MPI_REQUEST_NULL;
      error = MPIX_Win_icheckpoint(win, "state", round, &request);
      if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    CHECK_EQ(error, MPIX_ERR_PROC_FAILED);
    CHECK_MPI(MPI_Win_free(&win));
    MPI_Comm old = comm;
    CHECK_MPI(MPIX_Comm_respawn(old, &comm));
    CHECK_MPI(MPI_Comm_free(&old));
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
