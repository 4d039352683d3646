// Rank 0 has no memory for the messages that rank 1 has sent it, and makes a call that must wait.
// With "lock" that is a lock on its own window, which rank 1 holds: it must fail and open no epoch.
// With "complete" it is MPI_Win_complete, and rank 1's MPI_Win_wait must end. With "control" rank 0
// has memory.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

static void hung(int s) { printf("RESULT name=no_mem_epoch ok=0\n"), fflush(stdout), _exit(1); }
static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }

int main(int c, char** v) {
  const int locks = !strcmp(v[1], "lock"), control = !strcmp(v[c - 1], "control");
  static char message[16000];
  static void* ballast[1 << 16];
  int rank, blocks = 0;
  long *cell, pages, one = 1;
  MPI_Group all, other;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_get_group(win, &all), MPI_Group_excl(all, 1, &rank, &other);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win), MPI_Win_unlock(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    if (!locks) MPI_Win_start(other, 0, win);
    make_file("started"), await_file("sent");
    if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 2;
    const rlim_t limit = pages * getpagesize() + (64 << 20);
    setrlimit(RLIMIT_AS, &(struct rlimit){limit, limit});
    while (!control && (ballast[blocks] = malloc(65536)) != NULL) ++blocks;
    if (!control) free(ballast[--blocks]);
    if (!locks) MPI_Put(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, win), MPI_Win_complete(win);
    if (locks && !control && MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPI_SUCCESS) return 2;
    while (blocks > 0) free(ballast[--blocks]);
    make_file("failed");
  } else {
    signal(SIGALRM, hung), alarm(12);
    if (!locks) MPI_Win_post(other, 0, win);
    await_file("started");
    if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    for (int i = 0; i < 50; ++i) MPI_Send(message, sizeof message, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    if (locks) MPI_Win_flush(0, win);
    make_file("sent");
    if (locks) {
      await_file("failed"), MPI_Win_unlock(0, win);
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_unlock(0, win);
    } else {
      MPI_Win_wait(win);
    }
    alarm(0), printf("RESULT name=no_mem_epoch ok=1\n");
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
