// mpiexec -n 3. In atomic mode rank 2 is stopped for 10 s inside a read, and rank 1 waits to write.
// Rank 0's reads conflict with no lock that is held, yet each takes 3 s. `control` has no writer.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "stop_in_write.h"

static volatile int stop_in_next_read;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  if (stop_in_next_read) stop_in_next_read = 0, raise(SIGSTOP);
  return syscall(SYS_pread64, file, bytes, count, offset);
}

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, sleeper = getpid(), ok = 1;
  char name[64], data[4096] = {0};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&sleeper, 1, MPI_INT, 2, MPI_COMM_WORLD);
  sprintf(name, "readers_behind_claim.%d", sleeper);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_File_set_size(file, sizeof data);
  MPI_File_set_atomicity(file, 1);
  stop_in_next_read = me == 2;
  if (me == 2) MPI_File_read_at(file, 0, data, sizeof data, MPI_BYTE, MPI_STATUS_IGNORE);
  if (me == 1) {
    MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!control) MPI_File_write_at(file, 0, data, 4, MPI_BYTE, MPI_STATUS_IGNORE);
  }
  if (me == 0) {
    while (!is_stopped(sleeper)) usleep(1000);
    MPI_Send(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    usleep(200000);
    long reads = 0;
    double longest = 0;
    for (const double start = MPI_Wtime(); MPI_Wtime() - start < 7; ++reads) {
      const double before = MPI_Wtime();
      MPI_File_read_at(file, 0, data, 4, MPI_BYTE, MPI_STATUS_IGNORE);
      if (MPI_Wtime() - before > longest) longest = MPI_Wtime() - before;
    }
    kill(sleeper, SIGCONT);
    printf("RESULT name=readers_behind_claim ok=%d reads=%ld longest=%.2f\n",
           ok = reads > 20 && longest < 5, reads, longest);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
