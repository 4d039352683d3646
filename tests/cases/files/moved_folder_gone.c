// See moved_folder_gone.sh. With an argument, the old folder keeps its name.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, value = 7, *base;
  MPI_File first, second;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (rank == 0) {
    mkdir("old", 0700), mkdir("new", 0700);
    const int fd = open("old/field", O_RDWR | O_CREAT, 0600);
    MPI_File_open(MPI_COMM_SELF, "old/field", MPI_MODE_RDWR, MPI_INFO_NULL, &first);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    if (lockf(fd, F_LOCK, 0) ||
        MPI_File_write_at(first, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE) ||
        lockf(fd, F_ULOCK, 0)) {
      MPI_Abort(MPI_COMM_WORLD, 2);
    }
    MPI_Win_unlock(1, win);
    rename("old/field", "new/field");
    if (argc == 1) rename("old", "gone");
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    value = 0;
    MPI_File_open(MPI_COMM_SELF, "new/field", MPI_MODE_RDWR, MPI_INFO_NULL, &second);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    const int error = MPI_File_read_at(second, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(1, win);
    printf("%s %d\n", error ? "refused" : "read", value);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_close(rank == 0 ? &first : &second);
  MPI_Finalize();
}
