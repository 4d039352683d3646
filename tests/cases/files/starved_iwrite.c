// mpiexec -n 2. Under locks, the ranks test a nonblocking collective write by turns, so that only
// one is ever in the library. Before each test, rank 0 also writes a header, unless "control". The
// request must end within 200 steps.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { kSteps = 200 };

int main(int argc, char** argv) {
  const char* turns[] = {"turn.0", "turn.1"};
  int rank, done = 0, *base;
  MPI_Win win;
  MPI_File file;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win);
  if (rank == 1) fclose(fopen(turns[0], "w"));
  for (int step = 0; step < kSteps; ++step) {
    while (access(turns[rank], F_OK) != 0) usleep(1000);
    if (step == 0) MPI_File_iwrite_at_all(file, 1 + rank, "x", 1, MPI_CHAR, &request);
    if (rank == 0 && argc == 1) MPI_File_write_at(file, 0, "h", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    rename(turns[rank], turns[!rank]);
  }
  printf("RESULT name=starved_iwrite ok=%d\n", done);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Win_unlock(rank, win);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
