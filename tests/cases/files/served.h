// A lab's file server is one of its compute hosts, so it sees ext4 where the others see NFS. The
// first argument says which rank is on it: holder, next, all or none.
#pragma once
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <string.h>
#include <sys/vfs.h>

#include "stop_in_write.h"

enum { kTarget, kHolder, kNext };

static int rank, on_server = 1, holder;
static MPI_Win win;

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name,misc-definitions-in-headers)
int fstatfs(int fd, struct statfs* about) {
  const int result = (int)syscall(SYS_fstatfs, fd, about);
  about->f_type = on_server ? 0xEF53 : 0x6969;
  return result;
}

static inline void wake(int unused) { kill(holder, SIGCONT); }

static inline int take_lock(void) {
  int reports;
  return MPI_Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win) ||
         MPIX_Win_reclaim_count(win, kTarget, &reports);
}

static inline void start(const char* server) {
  int* base;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  on_server = !strcmp(server, "all") || (rank == kHolder && !strcmp(server, "holder")) ||
              (rank == kNext && !strcmp(server, "next"));
  holder = getpid();
  signal(SIGALRM, wake);
  MPI_Bcast(&holder, 1, MPI_INT, kHolder, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
}

static inline int finish(const char* name, int ok) {
  printf("RESULT name=%s ok=%d rank=%d\n", name, ok, rank);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
