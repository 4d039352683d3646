// A team writes its latest field to one file with MPI-IO. The first attempt's steps are slow, so it
// is still at work when the second ends.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, team, teams, attempt;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  FILE* log = fopen(rank == 0 ? "writes" : "/dev/null", "a");
  setbuf(log, NULL);
  for (int step = 1; step <= 1000; ++step) {
    int code =
        MPI_File_write_at_all(file, rank * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    fprintf(log, "attempt %d step %d code %d\n", attempt, step, code);
    if (attempt == 1) usleep(100000);
  }
  int code = MPI_File_close(&file);
  fprintf(log, "attempt %d closed code %d\n", attempt, code);
  sleep(2);
  MPI_Finalize();
}
