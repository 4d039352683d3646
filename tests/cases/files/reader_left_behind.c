// mpiexec -n 3 --machines 3. Rank 0 holds a window's lock for a collective read with rank 1, and
// unlocks after it. Rank 2 is the next holder, and rewrites both cells. The read must not see half
// of that. Rank 1's disk is slow. "control" has a barrier before the unlock.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int is_slow;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  if (is_slow) usleep(500000);
  return syscall(SYS_pread64, file, bytes, count, offset);
}

int main(int argc, char** argv) {
  int rank, cell = -1, cells[3] = {1, 1}, *base;
  MPI_Comm pair;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 2, rank, &pair);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(pair, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 2) MPI_File_write_at(file, 0, cells, 2, MPI_INT, MPI_STATUS_IGNORE);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  is_slow = rank == 1;
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_File_write_at(file, 0, (int[]){2, 2}, 2, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    MPI_File_read_at_all(file, 4L * rank, &cell, 1, MPI_INT, MPI_STATUS_IGNORE);
    if (strcmp(argv[argc - 1], "control") == 0) MPI_Barrier(pair);
  }
  if (rank != 1) MPI_Win_unlock(0, win);
  is_slow = 0;
  MPI_Allgather(&cell, 1, MPI_INT, cells, 1, MPI_INT, MPI_COMM_WORLD);
  const int ok = cells[0] == cells[1];
  if (rank == 0)
    printf("RESULT name=reader_left_behind ok=%d read=%d,%d\n", ok, cells[0], cells[1]);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return rank == 0 && !ok;
}
