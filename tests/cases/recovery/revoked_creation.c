/* A second thread revokes a communicator while the ranks are making windows on it. Every
 * MPI_Win_allocate must return. mpiexec -n 5 --with-ft ulfm, with or without --machines 5. */
#include <mpi.h>
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { TRIALS = 300 };
static char stuck[2][96];
static volatile int creating;
static MPI_Comm team;
static void watchdog(int number) {
  if (!creating) sleep(2);
  _exit(write(1, stuck[creating], strlen(stuck[creating])) < 0 ? number : 1);
}
static void* monitor(void* unused) {
  usleep(100 + rand() % 900);
  MPIX_Comm_revoke(team);
  return unused;
}

int main(int argc, char** argv) {
  int rank, size, level, flag = 1;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  signal(SIGALRM, watchdog);
  for (int trial = 0; trial < TRIALS; trial++) {
    pthread_t thread;
    for (int i = 0; i < 2; i++)
      sprintf(stuck[i], "RESULT name=revoked_creation ok=0 trial=%d rank=%d stuck_in=%s\n", trial,
              rank, i ? "MPI_Win_allocate" : "other");
    alarm(10);
    MPI_Comm_dup(MPI_COMM_WORLD, &team), MPI_Barrier(MPI_COMM_WORLD);
    if (rank == trial % size) pthread_create(&thread, NULL, monitor, NULL);
    for (int code = 0;
         !code;) { /* the windows are kept, in case only some ranks got the last one */
      void* base;
      MPI_Win win;
      creating = 1, code = MPI_Win_allocate(0, 1, MPI_INFO_NULL, team, &base, &win), creating = 0;
    }
    if (rank == trial % size) pthread_join(thread, NULL);
    MPIX_Comm_agree(team, &flag), MPI_Comm_free(&team);
  }
  MPI_Finalize();
  if (!rank) printf("RESULT name=revoked_creation ok=1 trials=%d\n", TRIALS);
  return 0;
}
