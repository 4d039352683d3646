// `healer FILE` replaces its failed ranks until FILE appears. Its first ranks save a checkpoint,
// which its last ones restore.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "harness/check.h"

static MPI_Comm team;
static int rank, size;

static void report(const char* word) {
  char host[MPI_MAX_PROCESSOR_NAME];
  int length = 0;
  MPI_Get_processor_name(host, &length);
  printf("%s rank %d of %d on %s pid %d group %d\n", word, rank, size, host, getpid(), getpgrp());
}

static void on_signal(int number) {
  static const char kLine[] = "signalled\n";
  if (number != SIGUSR1 || write(STDOUT_FILENO, kLine, sizeof kLine - 1) < 0) _exit(1);
}

static void use_checkpoint(int saves) {
  long* cell = NULL;
  MPI_Win window;
  MPI_Count step = 0;
  CHECK_MPI(MPI_Win_allocate(sizeof *cell, 1, MPI_INFO_NULL, team, &cell, &window));
  *cell = saves ? 1000 + rank : 0;
  CHECK_MPI(saves ? MPIX_Win_checkpoint(window, "seed", 1)
                  : MPIX_Win_restore(window, "seed", &step));
  CHECK(*cell == 1000 + rank);
  CHECK_MPI(MPI_Win_free(&window));
}

static void heal(void) {
  MPI_Comm whole = MPI_COMM_NULL;
  while (MPIX_Comm_respawn(team, &whole) != MPI_SUCCESS) usleep(20000);
  MPI_Comm_free(&team);
  team = whole;
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  signal(SIGUSR1, on_signal);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  CHECK_MPI(MPIX_Comm_get_respawned(&team));
  const int is_first = team == MPI_COMM_NULL;
  if (is_first) CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &team));
  MPI_Comm_rank(team, &rank);
  MPI_Comm_size(team, &size);
  if (is_first) use_checkpoint(1);
  if (!is_first) printf("TIDE is %s\n", getenv("TIDE") != NULL ? getenv("TIDE") : "unset");

  for (int rounds = 0, may_end = 0; !may_end; usleep(20000)) {
    may_end = access(argv[1], F_OK) == 0;
    if (MPIX_Comm_agree(team, &may_end) != MPI_SUCCESS) {
      may_end = 0;
      heal();
    } else if (rounds++ == 0) {
      report("ready");
    }
  }
  use_checkpoint(0);
  report("done");
  return MPI_Finalize();
}
