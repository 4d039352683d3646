// Rank 1 holds lockf() on a file until rank 0's write in atomic mode has returned, with or without
// an error. It gives up after 5 s. "control" leaves atomic mode off.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const char* name = "foreign_lockf.dat";
  int rank, returned = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    MPI_File file;
    MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_atomicity(file, strcmp(argv[argc - 1], "control") != 0);
    MPI_Barrier(MPI_COMM_WORLD);  // the file exists
    MPI_Barrier(MPI_COMM_WORLD);  // and is locked
    MPI_File_write(file, "tide", 4, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_Send(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    MPI_File_close(&file);
    unlink(name);
  } else {
    MPI_Barrier(MPI_COMM_WORLD);
    const int fd = open(name, O_RDWR);
    if (lockf(fd, F_LOCK, 0) != 0) MPI_Abort(MPI_COMM_WORLD, 2);
    MPI_Barrier(MPI_COMM_WORLD);
    for (const double end = MPI_Wtime() + 5; !returned && MPI_Wtime() < end; usleep(1000)) {
      MPI_Iprobe(0, 0, MPI_COMM_WORLD, &returned, MPI_STATUS_IGNORE);
    }
    close(fd);
    MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("RESULT name=foreign_lockf ok=%d\n", returned);
  }
  return MPI_Finalize();
}
