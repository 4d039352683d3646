// A model whose last rank does what its member is named for. The others wait for it, each in the
// call that the name says. A good member runs for as long as the file $HOLD exists.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int is(const char* name) {
  const char* member = getenv("TIDELOCK_MEMBER");
  return member != NULL && strncmp(member, name, strlen(name)) == 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (is("late")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  int* sum = NULL;
  MPI_Win window;
  MPI_Win_allocate(sizeof *sum, sizeof *sum, MPI_INFO_NULL, MPI_COMM_WORLD, &sum, &window);
  *sum = 0;
  MPI_Win_fence(0, window);
  if (is("hang-finalize")) MPI_Win_free(&window);

  if (is("hang-lock")) {
    if (rank == size - 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, size - 1, 0, window);
    if (rank == 0) MPI_Get(sum, 1, MPI_INT, size - 1, 0, 1, MPI_INT, window);
    if (rank == 0) MPI_Win_unlock(size - 1, window);
    pause();
  }
  if (rank == size - 1) {
    if (is("abort")) MPI_Abort(MPI_COMM_WORLD, is("abort-0") ? 0 : 7);
    if (is("exit")) exit(3);
    if (is("segv")) signal(SIGSEGV, SIG_DFL), raise(SIGSEGV);
    if (is("kill")) raise(SIGKILL);
    MPI_Comm children;
    if (is("spawn"))
      MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &children,
                     MPI_ERRCODES_IGNORE);
    while (is("hang")) pause();
  }
  if (is("hang-receive"))
    MPI_Recv(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (is("hang-finalize")) return MPI_Finalize();
  const char* hold = getenv("HOLD");
  while (is("good") && hold != NULL && access(hold, F_OK) == 0) usleep(10000);

  const int one = 1;
  MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
  MPI_Win_fence(0, window);
  if (rank == 0) printf("%d\n", *sum);
  MPI_Win_free(&window);
  MPI_Finalize();
  return is("late") && rank == 0 ? raise(SIGUSR1) : 0;
}
