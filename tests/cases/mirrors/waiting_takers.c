// Long tasks that offer their state. Ranks for which no task is left wait in MPIX_Queue_take.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  long state = 0;
  char name[32];
  MPI_Init(&argc, &argv);
  MPIX_State_protect("state", &state, 1, MPI_LONG);
  for (MPI_Count task, step;
       MPIX_Queue_take(MPI_COMM_SELF, "q", atoi(argv[1]), sizeof state, &task), task >= 0;) {
    sprintf(name, "q/%lld", (long long)task);
    MPIX_State_restore(MPI_COMM_SELF, name, &step);
    puts("ready"), fflush(stdout);
    for (step = 1;; step++) usleep(10000), MPIX_State_offer(MPI_COMM_SELF, name, step);
  }
  MPI_Finalize();
}
