/* Run by stale_witness.sh, on 16 machines. Many names are used, so that some have their lists where
 * the story needs them. Each has a thread, since those that a frozen machine lists must wait. */
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

enum { NAMES = 300, SAVER = 1 };
static MPI_Win wins[NAMES];
static long states[NAMES];

static void await(const char* file) {
  while (access(file, F_OK)) usleep(20000);
}
static void mark(const char* file) { fclose(fopen(file, "w")); }

static void* save_again(void* index) {
  char name[32];
  sprintf(name, "name.%ld", (long)index);
  states[(long)index] = 2;
  if (MPIX_Win_checkpoint(wins[(long)index], name, 2) == MPI_SUCCESS) mark(name);
  return NULL;
}

int main(int argc, char** argv) {
  int rank, level, saved = 0, stale = 0, fresh = 0;
  char name[32];
  MPI_Count step;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "group.%d", rank);
  FILE* file = fopen(name, "w");
  fprintf(file, "%d\n", getpgrp());
  fclose(file);
  for (int i = 0; rank <= SAVER && i < NAMES; i++) {
    MPI_Win_create(&states[i], sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_SELF, &wins[i]);
    MPI_Win_set_errhandler(wins[i], MPI_ERRORS_RETURN);
    sprintf(name, "name.%d", i);
    states[i] = 1;
    if (rank == 0 &&
        (MPIX_Win_checkpoint(wins[i], name, 1) || MPIX_Win_restore(wins[i], name, &step)))
      MPI_Abort(MPI_COMM_WORLD, 2);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == SAVER) {
    mark("ready");
    await("save");
    pthread_t thread;
    for (long i = 0; i < NAMES; i++) pthread_create(&thread, NULL, save_again, (void*)i);
  }
  await("restore");
  for (int i = 0; rank == 0 && i < NAMES; i++) {
    sprintf(name, "name.%d", i);
    if (access(name, F_OK)) continue;
    saved++;
    if (MPIX_Win_restore(wins[i], name, &step) != MPI_SUCCESS) continue;
    step == 2 && states[i] == 2 ? fresh++ : stale++;
  }
  if (rank == 0) printf("stale=%d saved=%d fresh=%d\n", stale, saved, fresh);
  fflush(stdout);
  return MPI_Finalize();
}
