/* With no thread: halo messages land in a window during one save, and are then cleared. Later
 * saves, with nothing pending, succeed, and the saver's machine crashes. The restore must give
 * their bytes. With "put" the halos come through a second window on the same memory. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kRows = 512, kColumns = 4096, kWords = kRows * kColumns, kHalos = 200, kNames = 20 };

static int has(int argc, char** argv, const char* word) {
  for (int i = 1; i < argc; i++)
    if (!strcmp(argv[i], word)) return 1;
  return 0;
}

int main(int argc, char** argv) {
  int ok = 1, rank, control = has(argc, argv, "control"), put = has(argc, argv, "put");
  char name[16];
  long *state = malloc(kWords * sizeof(long)), halo[kRows];
  MPI_Request requests[kHalos];
  MPI_Datatype column;
  MPI_Win win, shared;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_vector(kRows, 1, kColumns, MPI_LONG, &column);
  MPI_Type_commit(&column);
  for (int i = 0; i < kWords; i++) state[i] = 7;
  for (int i = 0; i < kRows; i++) halo[i] = 9;
  MPI_Win_create(state, kWords * sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_SELF, &win);
  if (put)
    MPI_Win_create(state, kWords * sizeof(long), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD,
                   &shared);
  /* Ranks 2 and 3 share the machine that crashes. Rank 2 saves, and rank 3 sends. */
  for (int n = 0; n < kNames; n++) {
    snprintf(name, sizeof name, "state-%d", n);
    for (int h = 0; rank == 2 && !put && h < kHalos; h++)
      MPI_Irecv(state + 16 * h, 1, column, 3, h, MPI_COMM_WORLD, &requests[h]);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int h = 0; rank == 3 && h < kHalos; h++) {
      usleep(50);
      if (!put) MPI_Send(halo, kRows, MPI_LONG, 2, h, MPI_COMM_WORLD);
      if (put)
        MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, shared),
            MPI_Put(halo, kRows, MPI_LONG, 2, 16 * h, 1, column, shared), MPI_Win_unlock(2, shared);
    }
    if (rank == 2 && !control) MPIX_Win_checkpoint(win, name, 1);
    if (rank == 2 && !put) MPI_Waitall(kHalos, requests, MPI_STATUSES_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; rank == 2 && i < kWords; i++) state[i] = 7;
    for (int step = 2; rank == 2 && step <= 4; step++)
      ok &= MPIX_Win_checkpoint(win, name, step) == MPI_SUCCESS;
  }
  if (put) MPI_Win_free(&shared);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) sleep(1), kill(0, SIGKILL); /* a stand-in machine is one process group */
  if (rank == 0) {
    int wrong = 0, spoiled = 0, other_steps = 0;
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); /* fails at the crash */
    for (int n = 0; n < kNames; n++) {
      MPI_Count step = 0;
      snprintf(name, sizeof name, "state-%d", n);
      MPIX_Win_restore(win, name, &step);
      int before = wrong;
      for (int i = 0; i < kWords; i++) wrong += state[i] != 7;
      spoiled += wrong > before;
      other_steps += step != 4;
    }
    printf(
        "RESULT name=stale_copy_receive ok=%d wrong_words=%d in %d of %d checkpoints, "
        "other_steps=%d\n",
        ok = !wrong && !other_steps, wrong, spoiled, kNames, other_steps);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
