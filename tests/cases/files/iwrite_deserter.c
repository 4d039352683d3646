// Rank 0 has an error and finalizes. The others' wait for MPI_File_iwrite_at_all must end. control:
// the blocking call.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void late(int s) {
  puts("RESULT name=iwrite_deserter ok=0 still waiting after 10 s"), fflush(stdout), _exit(1);
}
int main(int argc, char** argv) {
  int me, error;
  MPI_File file;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_File_open(MPI_COMM_WORLD, "out", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (me == 0) {
    MPI_File_open(MPI_COMM_SELF, "missing", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    return MPI_Finalize();
  }
  signal(SIGALRM, late), alarm(10);
  if (argc > 1) {
    error = MPI_File_write_at_all(file, 4 * me, &me, 1, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    MPI_File_iwrite_at_all(file, 4 * me, &me, 1, MPI_INT, &request);
    error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  printf("RESULT name=iwrite_deserter ok=%d error=%d\n", error != 0, error);
  MPI_Finalize();
}
