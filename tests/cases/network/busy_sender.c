/* For busy_sender.sh. Once the file "go" is there, ranks 0 and 1 keep putting to all the others. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#include "../lib/noise.h"
enum { BYTES = 1000000 };
static char data[BYTES];
int main(int argc, char** argv) {
  int me, n;
  char* base;
  MPI_Win win;
  fill_with_noise(data, BYTES);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Win_allocate(BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (me == 0) puts("ready"), fflush(stdout);
  while (access("go", F_OK)) usleep(10000);
  for (int error = 0; me < 2 && !error;) {
    error = MPI_Win_lock_all(0, win);
    for (int to = 2; to < n; to++) {
      error |= MPI_Put(data, BYTES, MPI_BYTE, to, 0, BYTES, MPI_BYTE, win);
    }
    error |= MPI_Win_unlock_all(win);
    if (error) printf("a call failed\n"), fflush(stdout);
  }
  for (;;) pause();
}
