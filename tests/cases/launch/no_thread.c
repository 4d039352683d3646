/* The user's limit of processes is used up, so the engine can start no thread. A rank is then
 * stopped in the midst of a put to a window on its own machine. Another machine's calls on that
 * window must go on. mpiexec -n 4 --machines 2 --bind-to none no_thread [control]; not as root, and
 * with two cores or more. */
#define _GNU_SOURCE
#include <dirent.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

enum { BYTES = 1 << 20, ROUNDS = 100 };
static char data[BYTES];

/* Keeps this rank and its engine on different cores, as they are on a larger host. */
static void keep_apart(void) {
  cpu_set_t others, mine;
  char path[64];
  int core = sched_getcpu();
  sched_getaffinity(0, sizeof others, &others);
  CPU_CLR(core, &others);
  CPU_ZERO(&mine);
  CPU_SET(core, &mine);
  sched_setaffinity(0, sizeof mine, &mine);
  snprintf(path, sizeof path, "/proc/%d/task", getppid());
  DIR* threads = opendir(path);
  for (struct dirent* each; (each = readdir(threads));)
    if (atoi(each->d_name)) sched_setaffinity(atoi(each->d_name), sizeof others, &others);
}

int main(int argc, char** argv) {
  int rank, pids[4], pid = getpid(), done = 0, error = 0, round = 0;
  char* base;
  double longest = 0;
  MPI_Win win;
  MPI_Request end;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(BYTES + 8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) keep_apart();
  const struct rlimit none = {1, 1};
  if (rank == 0 && argc == 1)
    prlimit(getppid(), RLIMIT_NPROC, &none,
            NULL); /* stands for other processes that fill `ulimit -u` */
  MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  if (rank == 2) { /* stops rank 0, and reads a word that rank 0 never writes */
    for (; round < ROUNDS && !error; round++) {
      long word;
      usleep(20000), kill(pids[0], SIGSTOP), usleep(2000);
      double began = MPI_Wtime();
      error = MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, win);
      if (!error)
        MPI_Get(&word, 1, MPI_LONG, 1, BYTES, 1, MPI_LONG, win), error = MPI_Win_unlock(1, win);
      if (MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
      kill(pids[0], SIGCONT);
    }
    printf("RESULT name=no_thread ok=%d round=%d error=%d longest=%.2f\n", !error, round, error,
           longest);
  }
  MPI_Ibarrier(MPI_COMM_WORLD, &end);
  while (!done) {
    if (rank == 0 && MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, win) == MPI_SUCCESS) {
      for (int i = 0; i < 20; i++) MPI_Put(data, BYTES, MPI_BYTE, 1, 0, BYTES, MPI_BYTE, win);
      MPI_Win_unlock(1, win);
    }
    if (rank) usleep(10000);
    if (MPI_Test(&end, &done, MPI_STATUS_IGNORE)) break;
  }
  MPI_Finalize();
  return error != 0;
}
