// Each rank saves a checkpoint under a name of its own. Rank 0 restores them all when the file
// "restore" appears.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(20000);
}
int main(void) {
  int rank, size, lost = 0;
  long* cell;
  char name[32];
  MPI_Win win;
  MPI_Init(0, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof *cell, 1, MPI_INFO_NULL, MPI_COMM_SELF, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *cell = 100 + rank;
  sprintf(name, "member%d", rank);
  if (MPIX_Win_checkpoint(win, name, 7) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 2);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) fclose(fopen("saved", "w"));
  await("restore");
  for (int other = 0; rank == 0 && other < size; ++other) {
    MPI_Count step;
    char text[MPI_MAX_ERROR_STRING];
    int length;
    sprintf(name, "member%d", other);
    int error = MPIX_Win_restore(win, name, &step);
    if (error == MPI_SUCCESS && *cell == 100 + other) continue;
    MPI_Error_string(error, text, &length);
    printf("lost %s: %s\n", name, text);
    ++lost;
  }
  if (rank == 0) printf("restored %d of %d\n", size - lost, size), fclose(fopen("end", "w"));
  await("end");
  MPI_Finalize();
}
