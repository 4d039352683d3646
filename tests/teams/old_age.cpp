// Team 1 saves and kills itself until its attempt `last`, and team 0 only waits. Each reads the
// report that team 1's first attempt left, and finishes its task, once the file `go` exists.
#include <mpi-ext.h>

#include <csignal>
#include <filesystem>

#include "harness/program.hpp"

using namespace test;

namespace {

void leave_report(MPI_Win win) {
  const int value = 7;
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
  CHECK_MPI(MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, win));
  CHECK_MPI(MPI_Win_flush(0, win));
}

void read_report(MPI_Win win) {
  int reports = 0;
  int origin = 0;
  int cause = 0;
  MPI_Count ranges = 0;
  CHECK_MPI(MPIX_Win_reclaim_count(win, 0, &reports));
  CHECK_EQ(reports, 1);
  CHECK_MPI(MPIX_Win_reclaim_info(win, 0, 0, &origin, &cause, &ranges));
  CHECK_EQ(origin, ranks);
  CHECK_EQ(cause, MPIX_RECLAIM_FAILED);
}

}  // namespace

int main(int argc, char** argv) {
  options["errors"] = "fatal";
  join_job(argc, argv);
  int team = 0;
  int teams = 0;
  int attempt = 0;
  CHECK_MPI(MPIX_Team_info(&team, &teams, &attempt));
  MPI_Count task = 0;
  MPI_Count step = 0;
  int saved_by = 0;
  MPIX_Queue_take(MPI_COMM_WORLD, "tasks", teams, 0, &task);
  const std::string name = "tasks/" + std::to_string(task);
  MPIX_State_protect("attempt", &saved_by, 1, MPI_INT);
  MPIX_State_restore(MPI_COMM_WORLD, name.c_str(), &step);
  CHECK_EQ(saved_by, attempt - 1);
  MPIX_State_save(MPI_COMM_WORLD, name.c_str(), saved_by = attempt);
  std::vector<double> terms(16384, 1);
  for (long left = number("sums", 0); left > 0; --left)
    MPI_Allreduce(MPI_IN_PLACE, terms.data(), 16384, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  barrier();

  MPI_Win win = MPI_WIN_NULL;
  if (me == 0) {
    CHECK_MPI(MPIX_Win_open("ledger", sizeof(int), 1, MPI_INFO_NULL, &win));
    if (team == 1 && attempt == 1) leave_report(win);
    if (team == 1 && attempt < number("last", 0)) CHECK_EQ(raise(SIGKILL), 0);
  }
  barrier();
  printf("team %d attempt %d rank %d of %d in %d is process %d in group %d on %s\n", team, attempt,
         me, ranks, teams, getpid(), getpgrp(), machine_name().c_str());
  CHECK_EQ(fflush(stdout), 0);
  while (!std::filesystem::exists("go")) sleep_for(0.05);
  if (me == 0) read_report(win);
  for (; task != MPIX_TASK_NONE; MPIX_Queue_take(MPI_COMM_WORLD, "tasks", teams, 0, &task)) {
    if (task != MPIX_TASK_LAST) MPIX_Queue_done(MPI_COMM_WORLD, "tasks", task, nullptr);
  }
  if (me == 0) CHECK_MPI(MPI_Win_free(&win));
  MPI_Finalize();
}
