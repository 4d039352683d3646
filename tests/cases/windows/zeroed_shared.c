/* A machine is frozen until it is expelled. On waking, one of its ranks gets an error and frees a
 * shared window, while its mate still computes on its own segment. The mate may be ended or told,
 * but must not find zeros there. mpiexec -n 6 --machines 3 --expel-after 5 zeroed_shared [control:
 * a short freeze] */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, groups[6], group = getpgrp();
  volatile long* mine;
  MPI_Comm node;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Win_allocate_shared(8, 8, MPI_INFO_NULL, node, &mine, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *mine = 42;
  if (rank == 0) unlink("zeroed_shared.seen");
  MPI_Allgather(&group, 1, MPI_INT, groups, 1, MPI_INT, MPI_COMM_WORLD);
  if (rank == 0)
    usleep(300000), kill(-groups[4], SIGSTOP), sleep(argc > 1 ? 1 : 9), kill(-groups[4], SIGCONT),
        sleep(4);
  if (rank == 5) { /* computes for 3 s of its own, and saves what it finds */
    for (int step = 0; step < 300 && *mine == 42; step++) usleep(10000);
    if (*mine != 42) fclose(fopen("zeroed_shared.seen", "w"));
  } else if (rank == 4) {
    usleep(1500000);
  }
  MPI_Win_free(&win);
  int ok = rank != 0 || access("zeroed_shared.seen", F_OK) != 0;
  if (rank == 0) printf("RESULT name=zeroed_shared ok=%d mate_read=%s\n", ok, ok ? "42" : "0");
  if (rank == 0)
    MPI_Send(&ok, 1, MPI_INT, 5, 0, MPI_COMM_WORLD); /* so that a survivor notices the loss */
  if (rank == 5) MPI_Recv(&group, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
  return !ok;
}
