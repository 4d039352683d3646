// Rank 0's window is a mapped 1 GiB file, read at random and not yet in memory. Rank 1 adds to one
// byte of each 16 KiB, in one call. Nothing is at fault, so the epoch must succeed, however long
// the disk takes. With "control" the file is in memory already.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { BLOCKS = 65536, STRIDE = 16384, BYTES = BLOCKS * STRIDE };
int main(int c, char** v) {
  static char ones[BLOCKS];
  int rank, error = 0;
  char *base = 0, name[64];
  MPI_Win win;
  MPI_Datatype column;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  memset(ones, 1, sizeof ones);
  if (rank == 0) {
    sprintf(name, "cold_file.%d", getpid());
    int file = open(name, O_RDWR | O_CREAT, 0600);
    unlink(name);
    for (long at = 0; at < BYTES; at += sizeof ones) write(file, ones, sizeof ones);
    if (!(c > 1 && !strcmp(v[1], "control")))
      fsync(file), posix_fadvise(file, 0, BYTES, POSIX_FADV_DONTNEED);
    base = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    madvise(base, BYTES, MADV_RANDOM);
  }
  MPI_Win_create(base, rank == 0 ? BYTES : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Type_vector(BLOCKS, 1, STRIDE, MPI_CHAR, &column), MPI_Type_commit(&column);
    double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Accumulate(ones, BLOCKS, MPI_CHAR, 0, 0, 1, column, MPI_SUM, win);
    error = MPI_Win_unlock(0, win);
    printf("RESULT name=cold_file ok=%d error=%d after=%.1fs\n", !error, error,
           MPI_Wtime() - began);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return error != 0;
}
