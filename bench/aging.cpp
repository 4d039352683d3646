// The program that age.py strikes: each team takes a task, restores it, and steps until the file
// STOP exists. Steps only sleep.
//
//   mpiexec -n N --team-size K ... aging STOP
//
// Each attempt prints its team, its number and its first rank's process once it has made a step.
#include <mpi-ext.h>
#include <mpi.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <string>
#include <thread>

namespace {

void exchange(MPI_Win halos, int rank, int ranks) {
  const int next = (rank + 1) % ranks;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, halos);
  MPI_Put(&rank, 1, MPI_INT, next, 0, 1, MPI_INT, halos);
  MPI_Win_unlock(next, halos);
}

bool exists(const char* path) {
  int found = access(path, F_OK) == 0 ? 1 : 0;
  MPI_Bcast(&found, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return found != 0;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc < 2) MPI_Abort(MPI_COMM_WORLD, 2);
  int team = 0;
  int teams = 0;
  int attempt = 0;
  int rank = 0;
  int ranks = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  void* cells = nullptr;
  MPI_Win halos = MPI_WIN_NULL;
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &halos);
  MPIX_State_protect("halo", cells, 1, MPI_INT);

  for (MPI_Count task = 0;
       MPIX_Queue_take(MPI_COMM_WORLD, "tasks", teams, 0, &task), task != MPIX_TASK_NONE;) {
    if (task == MPIX_TASK_LAST) continue;
    const std::string name = "tasks/" + std::to_string(task);
    MPI_Count step = 0;
    MPIX_State_restore(MPI_COMM_WORLD, name.c_str(), &step);
    exchange(halos, rank, ranks);
    MPIX_State_save(MPI_COMM_WORLD, name.c_str(), step < 0 ? 1 : step + 1);
    if (rank == 0) std::printf("up %d %d %d\n", team, attempt, getpid());
    static_cast<void>(std::fflush(stdout));
    while (!exists(argv[1])) std::this_thread::sleep_for(std::chrono::milliseconds(500));
    MPIX_Queue_done(MPI_COMM_WORLD, "tasks", task, nullptr);
  }
  MPI_Win_free(&halos);
  MPI_Finalize();
}
