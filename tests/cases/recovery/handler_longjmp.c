/* An error handler revokes and leaves by longjmp, as ULFM recovery libraries do. After the shrink,
   another thread makes an MPI call. mpiexec -n 4 */
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static jmp_buf back;
static MPI_Comm comm, smaller;
static int me, sum = 1;
static _Atomic int finished;
static void handler(MPI_Comm* on, int* error, ...) {
  MPIX_Comm_revoke(*on);
  longjmp(back, 1);
}
static void* work(void* unused) {
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, smaller);
  finished = 1;
  return NULL;
}
int main(int argc, char** argv) {
  int provided;
  MPI_Errhandler jump;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_create_errhandler(handler, &jump);
  MPI_Comm_set_errhandler(comm, jump);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 3) raise(SIGKILL);
  if (!setjmp(back))
    for (;;) MPI_Barrier(comm);
  MPIX_Comm_shrink(comm, &smaller);
  pthread_create(&thread, NULL, work, NULL);
  for (int i = 0; i < 50 && !finished; i++) usleep(100000);
  if (me == 0)
    printf("RESULT name=handler_longjmp ok=%d thread_returned=%d sum=%d\n", finished && sum == 3,
           finished, sum);
  fflush(stdout);
  if (!finished) _exit(1);
  pthread_join(thread, NULL);
  MPI_Finalize();
  return 0;
}
