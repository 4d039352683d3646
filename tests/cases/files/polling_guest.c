// mpiexec -n 2. Rank 0 has a window's lock during a nonblocking collective read, and then appends a
// record. Rank 1 has begun its part, and polls the shared pointer for that record. Its calls must
// advance the read. "control" takes no lock.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, cell, *base, ok = 1;
  MPI_Win win;
  MPI_File file;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_open(MPI_COMM_WORLD, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  const int locks = rank == 0 && strcmp(argv[argc - 1], "control") != 0;
  while (rank == 0 && unlink("begun") != 0) usleep(1000);
  if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_File_iread_at_all(file, 8, &cell, 1, MPI_INT, &request);
  if (rank == 0) {
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (locks) MPI_Win_unlock(0, win);
    MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    fclose(fopen("begun", "w"));
    MPI_Offset end = 0;
    for (const double began = MPI_Wtime(); end == 0 && MPI_Wtime() < began + 5;)
      MPI_File_get_position_shared(file, &end);
    printf("RESULT name=polling_guest ok=%d\n", ok = end > 0);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
