// Rank 1 dies while a cut delays its put to rank 0. Rank 2 hears of the death, and tells rank 3
// through a file. Rank 3 redoes the work, and the old put must not land on top. With "fence" or
// "post" that put is of such an epoch. With "flag", rank 3 only sets another word, and the owner
// sees that and redoes the work itself, by a store outside any epoch.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static MPI_Win win;

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }
static int write_epoch(long value, int word) {
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Put(&value, 1, MPI_LONG, 0, word, 1, MPI_LONG, win);
  return MPI_Win_unlock(0, win);
}
static MPI_Group group_of(int rank) {
  MPI_Group all, one;
  MPI_Win_get_group(win, &all);
  MPI_Group_incl(all, 1, &rank, &one);
  return one;
}
static void die(int number) { raise(SIGKILL); }

int main(int argc, char** argv) {
  const int fence = !strcmp(argv[1], "fence"), post = !strcmp(argv[1], "post");
  const int flag = !strcmp(argv[1], "flag");
  const long old = 111;
  int rank;
  long* base;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  write_epoch(0, 0);
  write_epoch(0, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (flag && rank == 1) write_epoch(0, 0);  // so that its echo is newer than the first epochs
  if (fence) MPI_Win_fence(0, win);
  if (post && rank == 0) MPI_Win_post(group_of(1), 0, win);
  if (post && rank == 1) MPI_Win_start(group_of(0), 0, win);
  if (rank == 1) {
    puts("ready"), fflush(stdout);
    await_file("go");
    signal(SIGALRM, die), ualarm(100000, 0);
    if (fence || post) {
      MPI_Put(&old, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
      fence ? MPI_Win_fence(0, win) : MPI_Win_complete(win);
    } else {
      write_epoch(old, 0);
    }
    pause();
  } else if (rank == 2) {
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    make_file("dead");
    await_file("done");  // any record from here would carry the news
  } else if (rank == 3) {
    await_file("dead");
    if (write_epoch(222, flag) == MPI_SUCCESS) make_file("saved");
    await_file("done");
  } else {
    while (flag && ((volatile long*)base)[1] != 222) usleep(100);
    if (flag) *base = 222;
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (post) MPI_Win_wait(win);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    printf("RESULT name=told_by_file ok=%d finally=%ld\n",
           access("saved", F_OK) == 0 && *base == 222, *base);
    MPI_Win_unlock(0, win);
    make_file("done");
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
