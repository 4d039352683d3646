// Each rank takes a task and saves its checkpoint. It records the task once the file `cue=FILE`
// exists.
#include <mpi-ext.h>

#include <filesystem>

#include "harness/program.hpp"
using namespace test;

int main(int argc, char** argv) {
  join_job(argc, argv);
  MPI_Count task = -1;
  CHECK_MPI(MPIX_State_protect("task", &task, 1, MPI_COUNT));
  CHECK_MPI(MPIX_Queue_take(MPI_COMM_SELF, "chores", ranks, sizeof task, &task));
  CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, ("chores/" + std::to_string(task)).c_str(), 1));
  announce_ready();
  while (!std::filesystem::exists(option("cue", ""))) sleep_for(0.01);
  CHECK_MPI(MPIX_Queue_done(MPI_COMM_SELF, "chores", task, &task));
  printf("rank %d is done\n", me);
  while (task != MPIX_TASK_NONE)
    CHECK_MPI(MPIX_Queue_take(MPI_COMM_SELF, "chores", ranks, sizeof task, &task));
  return leave_job();
}
