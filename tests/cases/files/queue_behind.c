// mpiexec -n 2. Rank 0 has a lockf on a file's first bytes. Of two nonblocking collective writes in
// atomic mode, the first waits for that. The second has free bytes, and must end meanwhile. Rank 0
// then lets go, and the first must succeed. With "locked" the ranks keep MPI_Win_lock_all.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, done, *base;
  MPI_Win win;
  MPI_File file;
  MPI_Request first, second;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  const int fd = open("field", O_RDWR);
  if (rank == 0 && lockf(fd, F_LOCK, 8) != 0) return 2;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (argc > 1) MPI_Win_lock_all(0, win);
  MPI_File_set_atomicity(file, 1);
  MPI_File_iwrite_at_all(file, rank, "x", 1, MPI_CHAR, &first);
  // Rank 0's byte passes its own lock. In the meetings after that, only rank 1 is due.
  for (int meetings = 0; meetings < 10;) {
    MPI_Request_get_status(first, &done, MPI_STATUS_IGNORE);
    int has_landed = lseek(fd, 0, SEEK_END) > 0;
    MPI_Allreduce(MPI_IN_PLACE, &has_landed, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    meetings += has_landed;
  }
  MPI_File_iwrite_at_all(file, 64 + rank, "y", 1, MPI_CHAR, &second);
  int error = MPI_Wait(&second, MPI_STATUS_IGNORE);
  close(fd);
  error |= MPI_Wait(&first, MPI_STATUS_IGNORE);
  printf("RESULT name=queue_behind ok=%d error=%d\n", !error, error);
  if (argc > 1) MPI_Win_unlock_all(win);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
