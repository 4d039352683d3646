// Once the machines are in touch, no process of the runtime can open a descriptor or start a
// thread. Windows must still be made and served, a dead holder's lock must pass on within 5 s with
// its report, and a checkpoint must be saved and restored. With "control" there are no such limits.
#define _GNU_SOURCE
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

static pid_t parent_of(pid_t pid) {
  char path[64];
  sprintf(path, "/proc/%d/stat", pid);
  FILE* file = fopen(path, "r");
  if (!file || fscanf(file, "%*d (%*[^)]) %*c %d", &pid) != 1) exit(2);
  fclose(file);
  return pid;
}

// The engine, its agent and mpiexec.
static void limit_runtime(int resource, rlim_t soft) {
  pid_t pid = getpid();
  for (int i = 0; i < 3; i++) {
    struct rlimit limit;
    pid = parent_of(pid);
    if (prlimit(pid, resource, NULL, &limit)) exit(2);
    limit.rlim_cur = soft;
    if (prlimit(pid, resource, &limit, NULL)) exit(2);
  }
}

static void visit_all(MPI_Win win, int size) {
  for (int target = 0; target < size; target++) {
    MPI_Win_lock(MPI_LOCK_SHARED, target, 0, win);
    MPI_Win_flush(target, win);
    MPI_Win_unlock(target, win);
  }
}

int main(int c, char** v) {
  static long cells[8] = {5};  // in a mapped file
  long one = 1, kept = 7;
  int rank, size, count = 0, flags = -1, ok = 1;
  MPI_Aint offset, length;
  MPI_Count step;
  MPI_Win win, own;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create(cells, sizeof cells, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  visit_all(win, size);
  MPI_Barrier(MPI_COMM_WORLD);
  if (strcmp(v[c - 1], "control")) limit_runtime(RLIMIT_NOFILE, 3), limit_runtime(RLIMIT_NPROC, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  const double began = MPI_Wtime();
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
  }
  MPIX_Win_reclaim_count(win, 0, &count);
  if (count == 1) MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
  ok = MPI_Win_unlock(0, win) == MPI_SUCCESS && flags == 0 && MPI_Wtime() - began < 5;
  MPI_Win_create(&kept, 8, 8, MPI_INFO_NULL, MPI_COMM_SELF, &own);
  char name[16];
  sprintf(name, "rank %d", rank);
  MPIX_Win_checkpoint(own, name, 1);
  kept = 0;
  MPIX_Win_restore(own, name, &step);
  ok &= kept == 7;
  printf("RESULT name=nothing_left ok=%d reports=%d flags=%d kept=%ld\n", ok, count, flags, kept);
  MPI_Win_free(&own);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
