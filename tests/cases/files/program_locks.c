// mpiexec -n 2. Rank 0 has locked bytes 8 to 15 of a file, by lockf or, with "ofd", by F_OFD_SETLK.
// Writes under a window's lock pass it. An atomic write passes only its own process's lockf, and
// otherwise gives MPI_ERR_FILE_IN_USE. With "tail" it has also locked the file from byte 4096 to
// its end, so the writes under a window's lock give that error too, and change nothing.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int write_over_lock(MPI_File file) {
  const char record[32] = {0};
  int error;
  MPI_Error_class(MPI_File_write_at(file, 0, record, 32, MPI_BYTE, MPI_STATUS_IGNORE), &error);
  return error;
}

int main(int argc, char** argv) {
  const int of_open_file = strcmp(argv[argc - 1], "ofd") == 0;
  const int tail = argc > 1 && strcmp(argv[1], "tail") == 0;
  struct flock lock = {.l_type = F_WRLCK, .l_start = 8, .l_len = 8};
  int rank, *base, ok = 1;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 0) ok = !fcntl(open("field", O_RDWR), of_open_file ? F_OFD_SETLK : F_SETLK, &lock);
  if (rank == 0 && tail) {
    ok &=
        !fcntl(open("field", O_RDWR), F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 4096});
  }
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  const int guarded = write_over_lock(file);
  MPI_Win_unlock(0, win);
  MPI_Offset size = -1;
  ok &= !MPI_File_get_size(file, &size) && size == (tail ? 0 : 32);
  MPI_File_set_atomicity(file, 1);
  const int atomic = write_over_lock(file);
  ok &= guarded == (tail ? MPI_ERR_FILE_IN_USE : MPI_SUCCESS) &&
        atomic == (rank == 0 && !of_open_file ? MPI_SUCCESS : MPI_ERR_FILE_IN_USE);
  printf("RESULT name=program_locks ok=%d guarded=%d atomic=%d\n", ok, guarded, atomic);
  MPI_Win_free(&win);
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
