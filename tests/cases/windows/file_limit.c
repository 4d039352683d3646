/* A rank whose file-size limit was lowered after mpiexec started (`ulimit -f` in a wrapper script,
 * or setrlimit) writes no file at all. MPI_Win_create and MPI_Comm_free must work or give an error,
 * and not kill it. mpiexec -n 2 file_limit [create|comm|control] */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>

static const char* volatile verdict = "RESULT name=file_limit ok=0 SIGXFSZ\n";
static void killed(int number) { _exit(write(1, verdict, strlen(verdict)) < 0 ? number : 1); }

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "create";
  const struct rlimit ten_gib = {10L << 30, 10L << 30};
  if (strcmp(mode, "control")) setrlimit(RLIMIT_FSIZE, &ten_gib);
  signal(SIGXFSZ, killed); /* by default the signal ends the rank */
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(mode, "comm")) {
    MPI_Win win;
    char* array = memset(malloc(1 << 20), 1, 1 << 20);
    verdict = "RESULT name=file_limit ok=0 SIGXFSZ_in=MPI_Win_create\n";
    if (MPI_Win_create(array, 1 << 20, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win) == MPI_SUCCESS)
      MPI_Win_free(&win);
  }
  if (strcmp(mode, "create")) {
    MPI_Comm team;
    MPI_Comm_dup(MPI_COMM_WORLD, &team);
    for (int i = 0; i < 20; i++) MPI_Barrier(team);
    verdict = "RESULT name=file_limit ok=0 SIGXFSZ_in=MPI_Comm_free\n";
    MPI_Comm_free(&team);
  }
  int all = MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS;
  MPI_Finalize();
  if (!rank) printf("RESULT name=file_limit ok=%d\n", all);
  return !all;
}
