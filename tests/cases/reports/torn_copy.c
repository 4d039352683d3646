// A holder dies after an unflushed put of a whole 32 MiB window. The owner has room for 8 MiB
// more under `ulimit -v`. It must be able to lock its window and repair it, and a lock that fails
// must open no epoch. "unlock" gives it 24 MiB, and leaves the repair to rank 2. With "control"
// the put is 1 MiB.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>
enum { MIB = 1 << 20, BYTES = 32 * MIB };
static int lock = -1, unlock = -1;
static void hung(int s) {
  printf("RESULT name=torn_copy ok=0 next_holder=stuck\n"), fflush(stdout), _exit(1);
}
int main(int c, char** v) {
  int rank, count, control = !strcmp(v[c - 1], "control"), late = c > 1 && !strcmp(v[1], "unlock");
  char* base;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(rank == 0 ? BYTES : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_unlock(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    const int bytes = control ? MIB : BYTES;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(calloc(bytes, 1), bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  } else if (rank == 0) {
    long pages = 0;
    MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 2;
    const rlim_t limit = pages * getpagesize() + (late ? 24L : 8L) * MIB;
    setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit});
    while ((lock = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win)) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    if (lock == MPI_SUCCESS) {
      MPIX_Win_reclaim_count(win, 0, &count);
      if (!late) memset(base, 0, BYTES), MPIX_Win_repaired(win, 0);
      unlock = MPI_Win_unlock(0, win);
    }
    printf("RESULT name=torn_copy ok=%d lock=%d unlock=%d\n", !lock && !unlock, lock, unlock);
    MPI_Ssend(0, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
    MPI_Recv(0, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    MPI_Recv(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    signal(SIGALRM, hung), alarm(7);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &count), MPIX_Win_repaired(win, 0);
    MPI_Win_unlock(0, win);
    alarm(0), MPI_Send(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return rank == 0 && (lock || unlock);
}
