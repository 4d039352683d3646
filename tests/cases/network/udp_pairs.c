/* For udp_pairs.sh. Once the file "go" is there, every rank restores a checkpoint of its own. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, good = 1;
  long* state;
  char name[32];
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_SELF, &state, &win);
  sprintf(name, "state-%d", rank);
  *state = 7;
  MPIX_Win_checkpoint(win, name, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(1000);
  const double start = MPI_Wtime();
  for (int i = 0; i < 20; i++) {
    MPI_Count step = 0;
    *state = 0;
    MPIX_Win_restore(win, name, &step);
    good &= step == 1 && *state == 7;
  }
  const double seconds = MPI_Wtime() - start;
  printf("RESULT name=udp_pairs ok=%d seconds=%.2f\n", good && seconds < 5, seconds);
  fflush(stdout);
  MPI_Win_free(&win);
  MPI_Finalize();
}
