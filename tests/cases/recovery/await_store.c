/* Under MPI_Win_lock_all, a rank stores into a mate's segment of a shared window and calls
 * MPI_Win_flush_all. The mate, asleep in MPIX_Win_await, must wake. mpiexec -n 2. With "control"
 * the call is MPI_Win_flush on that rank. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal_number) {
  static const char text[] = "RESULT name=await_store ok=0 still asleep 9 s after the flush\n";
  write(1, text, sizeof text - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, unit, control = argc > 1 && !strcmp(argv[1], "control");
  volatile long *mine, *first;
  MPI_Aint size;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate_shared(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_WORLD, (void*)&mine, &win);
  MPI_Win_shared_query(win, 0, &size, &unit, (void*)&first);
  *mine = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock_all(0, win);
    sleep(1);
    *first = 1;
    control ? MPI_Win_flush(0, win) : MPI_Win_flush_all(win);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_unlock_all(win);
  } else {
    signal(SIGALRM, give_up);
    alarm(10);
    for (MPI_Count events = 0; *mine == 0;) MPIX_Win_await(win, &events);
    alarm(0);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    puts("RESULT name=await_store ok=1");
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
