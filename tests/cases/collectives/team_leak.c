/* A communicator from MPI_Comm_create_group leaves nothing behind once it is freed, even if each
 * has its own tag. With "groups", the same for MPI_Intercomm_create_from_groups. mpiexec -n 2. */
#include <malloc.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(int argc, char** argv) {
  enum { WARM = 2000, TASKS = 30000 };
  size_t before = 0;
  int rank;
  MPI_Group everyone, mine, theirs;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_group(MPI_COMM_WORLD, &everyone);
  MPI_Group_incl(everyone, 1, &rank, &mine), MPI_Group_excl(everyone, 1, &rank, &theirs);
  for (int task = 0; task < WARM + TASKS; task++) {
    MPI_Comm team;
    if (task == WARM) before = mallinfo2().uordblks;
    if (strcmp(argv[argc - 1], "groups") == 0) {
      char tag[16];
      snprintf(tag, sizeof tag, "%d", task);
      MPI_Intercomm_create_from_groups(mine, 0, theirs, 0, tag, MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL,
                                       &team);
    } else {
      MPI_Comm_create_group(MPI_COMM_WORLD, everyone, task, &team);
    }
    MPI_Comm_free(&team);
  }
  long each = (long)(mallinfo2().uordblks - before) / TASKS;
  MPI_Group_free(&everyone), MPI_Finalize();
  if (!rank) printf("RESULT name=team_leak ok=%d bytes_each=%ld\n", each < 32, each);
  return !rank && each >= 32;
}
