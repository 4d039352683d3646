/* For the cases about a job's end: endings MODE [plain]. All ranks set an error handler, unless
   "plain", and rank 0 prints "ready". The last rank acts when the file "go" appears. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void await(const char* name) {
  while (access(name, F_OK)) usleep(1000);
}
int main(int argc, char** argv) {
  int me, n, x;
  const char* mode = argv[1];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  if (argc < 3 || strcmp(argv[2], "plain"))
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (me == 0) puts("ready");
  await("go");
  if (!strcmp(mode, "abort") && me == n - 1) MPI_Abort(MPI_COMM_WORLD, 7);
  if (!strcmp(mode, "exit") && me == n - 1) exit(7);
  if (!strcmp(mode, "exit") && me == n - 2 && n > 3) await("leave"); /* its mate, if it has one */
  if (!strcmp(mode, "rivals") && (me == 0 || me == n - 1)) MPI_Abort(MPI_COMM_WORLD, me ? 7 : 9);
  if (!strcmp(mode, "rivals")) MPI_Recv(&x, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  if (!strcmp(mode, "linger") && me == 0) {
    fclose(fopen("finalized", "w"));
    await("leave");
  }
  return 0;
}
