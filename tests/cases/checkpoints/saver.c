/* Does what its arguments say, in order, and prints each result at rank 0.
   save:NAME:STEP  restore:NAME  sync:NAME  drop:NAME  await:FILE  mark:FILE  sleep:MS  abort:STATUS
 */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { WORDS = 32768 };
static const char* word(int error) {
  int class;
  MPI_Error_class(error, &class);
  return class == MPI_SUCCESS              ? "ok"
         : class == MPI_ERR_IO             ? "io"
         : class == MPI_ERR_NO_SPACE       ? "no_space"
         : class == MPIX_ERR_NO_CHECKPOINT ? "none"
                                           : "other";
}
static uint64_t value(int rank, long long step, int i) {
  return (step * 1000003ULL + rank * 65537ULL + i) * 0x9e3779b97f4a7c15ULL;
}
int main(int argc, char** argv) {
  int rank;
  uint64_t* data;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(WORDS * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &data, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  for (int a = 1; a < argc; a++) {
    char *verb = strtok(argv[a], ":"), *name = strtok(NULL, ":"), *number = strtok(NULL, ":");
    if (!strcmp(verb, "save")) {
      for (int i = 0; i < WORDS; i++) data[i] = value(rank, atoll(number), i);
      int error = MPIX_Win_checkpoint(win, name, atoll(number));
      if (!rank) printf("save %s %s %s\n", name, number, word(error));
    } else if (!strcmp(verb, "restore")) {
      MPI_Count step = -1;
      int error = MPIX_Win_restore(win, name, &step), wrong = 0;
      for (int i = 0; !error && i < WORDS; i++) wrong += data[i] != value(rank, step, i);
      if (!rank || wrong)
        printf("restore %s %s %lld%s\n", name, word(error), (long long)step,
               wrong ? " WRONG BYTES" : "");
    } else if (rank) {
    } else if (!strcmp(verb, "sync"))
      printf("sync %s %s\n", name, word(MPIX_Checkpoint_sync(name)));
    else if (!strcmp(verb, "drop"))
      printf("drop %s %s\n", name, word(MPIX_Checkpoint_drop(name)));
    else if (!strcmp(verb, "mark"))
      fclose(fopen(name, "w"));
    else if (!strcmp(verb, "abort"))
      MPI_Abort(MPI_COMM_WORLD, atoi(name));
    else if (!strcmp(verb, "sleep"))
      usleep(1000 * atoi(name));
    else
      while (access(name, F_OK)) usleep(10000);
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
