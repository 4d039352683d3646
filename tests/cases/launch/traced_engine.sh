#!/bin/bash
# A debugger holds an engine for 6 s, while its rank runs. The rank's epoch on another machine should end, in success or failure,
# within 5 s. Needs root. With "control" the debugger lets go at once.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
cat > program.c <<'END'
#include <dirent.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <unistd.h>
static void hold(int engine, int seconds) {
  char path[64];
  sprintf(path, "/proc/%d/task", engine);
  DIR* threads = opendir(path);
  for (struct dirent* each; (each = readdir(threads));) {
    const int thread = atoi(each->d_name);
    if (thread && (ptrace(PTRACE_SEIZE, thread, 0, 0) || ptrace(PTRACE_INTERRUPT, thread, 0, 0))) _exit(2);
  }
  fclose(fopen("held", "w"));
  while (access("began", F_OK) != 0) usleep(1000);
  sleep(seconds);
  _exit(0);
}
int main(int argc, char** argv) {
  int rank, engine = getppid(), *cell, one = 1;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) {
    if (fork() == 0) hold(engine, atoi(argv[1]));
    while (access("held", F_OK) != 0) usleep(1000);
    const double began = MPI_Wtime();
    fclose(fopen("began", "w"));
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    MPI_Put(&one, 1, MPI_INT, 1, 0, 1, MPI_INT, win);
    MPI_Win_unlock(1, win);
    const double waited = MPI_Wtime() - began;
    printf("RESULT name=traced_engine ok=%d waited=%.1fs\n", waited < 5, waited);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
END
"$BIN/mpicc" program.c -o program || exit 2
[ "$2" = control ] && seconds=0 || seconds=6
"$BIN/mpiexec" -n 2 --machines 2 --timeout 20 ./program $seconds
