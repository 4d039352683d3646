/* Takes a task, offers its state until the job ends, and says when it has begun. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Count task, step = 0;
  MPIX_Queue_take(MPI_COMM_WORLD, "storms", 1, 0, &task);
  MPIX_State_protect("step", &step, 1, MPI_COUNT);
  for (;;) {
    MPIX_State_offer(MPI_COMM_WORLD, "storms/0", ++step);
    if (step == 1) fclose(fopen("begun", "w"));
    usleep(10000);
  }
}
