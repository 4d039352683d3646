// See moved_folder_gone.sh. With "control", the old folder keeps its name.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

#include "stop_in_write.h"

static MPI_Win win;
static int folder_stays;

static void move_file(void) {
  rename("old/field", "new/field");
  if (!folder_stays) rename("old", "gone");
}

static void read_under_lock(MPI_File file) {
  int value = 0;
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win)) {  // the first may only tell of a report
  }
  const int error = MPI_File_read_at(file, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Win_unlock(1, win);
  printf("%s %d\n", error ? "refused" : "read", value);
}

int main(int argc, char** argv) {
  const int pauses = strcmp(argv[argc - 1], "paused") == 0;
  int rank, value = 7, writer = getpid(), *base;
  MPI_File file;
  folder_stays = strcmp(argv[argc - 1], "control") == 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&writer, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Win_allocate(sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) {
    mkdir("old", 0700), mkdir("new", 0700);
    const int fd = open("old/field", O_RDWR | O_CREAT, 0600);
    MPI_File_open(MPI_COMM_SELF, "old/field", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    stop_in_next_write = pauses;
    if (lockf(fd, F_LOCK, 4) || MPI_File_write_at(file, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE) ||
        lockf(fd, F_ULOCK, 4)) {
      MPI_Abort(MPI_COMM_WORLD, 2);
    }
    MPI_Win_unlock(1, win);
    if (!pauses) move_file();
  } else if (pauses) {
    while (!is_stopped(writer)) usleep(1000);
    move_file();
    MPI_File_open(MPI_COMM_SELF, "new/field", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    read_under_lock(file);
    kill(writer, SIGCONT);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    if (!pauses) MPI_File_open(MPI_COMM_SELF, "new/field", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    read_under_lock(file);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_close(&file);
  MPI_Finalize();
}
