// mpiexec -n 3 --machines 3 --hold-limit 2. Rank 0 holds a window's lock, and its write waits for
// a file lock that stopped rank 2 has on other records. Rank 0 is never paused or cut off. It loses
// the window's lock meanwhile, and rank 1, the next holder, writes record 0. When rank 2 resumes,
// rank 0's write succeeds on top of it. With `control` rank 0 starts its write after the loss.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, sleeper = getpid(), ok = 1, *base, word, codes[2] = {0, 0}, count;
  char name[64], *data = calloc(1, 256 << 20);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&sleeper, 1, MPI_INT, 2, MPI_COMM_WORLD);
  sprintf(name, "waited_then_wrote.%d", sleeper);
  MPI_Win win;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (me == 2) MPI_File_write_at(file, 4096, data, 256 << 20, MPI_BYTE, MPI_STATUS_IGNORE);
  if (me == 0) {
    for (struct stat status = {0}; status.st_size == 0;) stat(name, &status);
    kill(sleeper, SIGSTOP);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    MPI_Get(&word, 1, MPI_INT, 1, 0, 1, MPI_INT, win);
    MPI_Win_flush(1, win);
    MPI_Send(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    if (control) sleep(5);
    memset(data, 'A', 8192);
    codes[0] = MPI_File_write_at(file, 0, data, 8192, MPI_BYTE, MPI_STATUS_IGNORE);
    codes[1] = MPI_Win_unlock(1, win);
    for (int i = 0; i < 2; ++i) MPI_Error_class(codes[i], &codes[i]);
    MPI_Send(codes, 2, MPI_INT, 1, 0, MPI_COMM_WORLD);
  }
  if (me == 1) {
    MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    int bad = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    if (bad) bad = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);  // the first tells of the report
    bad |= MPIX_Win_reclaim_count(win, 1, &count);
    bad |= MPI_File_write_at(file, 0, "B", 1, MPI_BYTE, MPI_STATUS_IGNORE);
    bad |= MPI_Win_unlock(1, win);
    sleep(2);
    kill(sleeper, SIGCONT);
    MPI_Recv(codes, 2, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, 0, data, 1, MPI_BYTE, MPI_STATUS_IGNORE);
    ok = !bad && (count == 0 || data[0] == 'B');
    printf(
        "RESULT name=waited_then_wrote ok=%d record=%c reports=%d next_holder=%d "
        "old_write=%d old_unlock=%d\n",
        ok, data[0], count, bad, codes[0], codes[1]);
  }
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
