// A program with a PMPI profiler of its saves. With an argument, rank 1 dies once, and is replaced
// by a respawn or by its team's next attempt.
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static int calls = 0;

int MPIX_State_save(MPI_Comm comm, const char* name, MPI_Count step) {
  ++calls;
  return PMPIX_State_save(comm, name, step);
}

int MPIX_State_restore(MPI_Comm comm, const char* name, MPI_Count* step) {
  ++calls;
  return PMPIX_State_restore(comm, name, step);
}

int MPI_Finalize(void) {
  printf("the profiler saw %d calls\n", calls);
  return PMPI_Finalize();
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const char* mode = argc > 1 ? argv[1] : "";
  int rank = 0;
  int team = 0;
  int teams = 0;
  int attempt = 0;
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPIX_Team_info(&team, &teams, &attempt);
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) {
    comm = MPI_COMM_WORLD;
    const int respawns = strcmp(mode, "respawn") == 0;
    if (respawns) MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Barrier(comm);
    if (rank == 1 && attempt == 1 && mode[0] != '\0') raise(SIGKILL);
    if (MPI_Barrier(comm) != MPI_SUCCESS && respawns) MPIX_Comm_respawn(MPI_COMM_WORLD, &comm);
  }
  MPI_Count step = 0;
  MPIX_State_protect("rank", &rank, 1, MPI_INT);
  MPIX_State_save(comm, "state", 1);
  MPIX_State_restore(comm, "state", &step);
  return MPI_Finalize();
}
