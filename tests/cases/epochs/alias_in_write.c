// kTarget's engine stands still between its checks of kOrigin's put and the write. kOrigin dies.
// A neighbour sees that, makes a window over the same word, by "create" or by "attach", and
// stores under its lock. The old put must not land on top. See alias_in_write.sh.
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTarget, kNear, kOrigin };
enum { kLongPut = 128 };  // words, so that held_write.c knows it

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

int main(int argc, char** argv) {
  static const long old[kLongPut] = {111};
  const int attaches = strcmp(argv[1], "attach") == 0;
  int rank, origin = getpid(), ok = 1;
  MPI_Win win, own;
  const int file = open(argv[2], O_RDWR);
  long* word = mmap(NULL, sizeof old, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&origin, 1, MPI_INT, kOrigin, MPI_COMM_WORLD);
  if (rank == kNear && attaches) MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &own);
  MPI_Win_create(word, rank == kTarget ? sizeof old : 0, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank < kOrigin) fclose(fopen(rank == kTarget ? "target_out" : "near_out", "w"));
  if (rank == kOrigin) {
    await_file("target_out"), await_file("near_out");
    MPI_Request request;
    MPI_Win_lock(MPI_LOCK_SHARED, kTarget, 0, win);
    MPI_Rput(old, kLongPut, MPI_LONG, kTarget, 0, kLongPut, MPI_LONG, win, &request);
    await_file("writing");
    raise(SIGKILL);
  } else if (rank == kNear) {
    while (kill(origin, 0) == 0) usleep(1000);
    attaches ? MPI_Win_attach(own, word, 8)
             : MPI_Win_create(word, 8, 8, MPI_INFO_NULL, MPI_COMM_SELF, &own);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, own);
    *word = 222;
    MPI_Win_unlock(0, own);
    await_file("written");
    ok = *word == 222;
    printf("RESULT name=alias_in_write ok=%d finally=%ld\n", ok, *word);
  }
  await_file("written");
  MPI_Win_free(&win);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return !ok;
}
