// A window's lock guards a file. Rank 0 writes under MPI_Win_lock_all until it is refused. Rank 1
// waits for the exclusive lock, and writes once. usage: model mirrored|ordinary
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, reports, is_mirrored = !strcmp(argv[1], "mirrored"), target = is_mirrored ? 0 : 2;
  long word, *base;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win win;
  if (is_mirrored)
    MPIX_Win_open("mutex", 8, 1, MPI_INFO_NULL, &win);
  else
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File file;
  MPI_File_open(MPI_COMM_SELF, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  FILE* log = fopen("log", "a");
  setbuf(log, NULL);
  if (rank == 0) {
    MPI_Win_lock_all(0, win);
    MPI_Get(&word, 1, MPI_LONG, target, 0, 1, MPI_LONG, win);
    MPI_Win_flush(target, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    fclose(fopen("held", "w"));
    int code = 0, old = 1;
    for (int i = 0; i < 100 && code == 0; ++i, usleep(100000)) {
      code = MPI_File_write_at(file, 0, &old, 1, MPI_INT, MPI_STATUS_IGNORE);
      fprintf(log, "old holder's write %d\n", code);
    }
    fprintf(log, "old holder's unlock %d\n", MPI_Win_unlock_all(win));
  } else if (rank == 1) {
    int new = 2, code = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    if (!code) code = MPIX_Win_reclaim_count(win, target, &reports);
    if (!code) code = MPIX_Win_repaired(win, target);
    if (!code) code = MPI_File_write_at(file, 0, &new, 1, MPI_INT, MPI_STATUS_IGNORE);
    if (!code) code = MPI_File_sync(file);
    fprintf(log, "next holder's write %d\n", code);
    MPI_Win_unlock(target, win);
  }
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_free(&win);
  MPI_Finalize();
}
