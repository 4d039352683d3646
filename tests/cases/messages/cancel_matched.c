// MPI makes the wait for a cancelled receive local. Here it has matched a long message from another
// machine, whose sender makes no call for up to 5 s. "control": the message is short.
// "after_error": the sender's last call has failed.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char field[4 << 20];
  int rank;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    const int is_short = strcmp(argv[argc - 1], "control") == 0;
    MPI_Isend(field, is_short ? 1 : sizeof field, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
    if (argc > 1 && strcmp(argv[1], "after_error") == 0) {
      MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
      MPI_Send(field, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
    }
    fclose(fopen("computing", "w"));
    for (int naps = 0; naps < 500 && access("ended", F_OK) != 0; ++naps) usleep(10000);
    printf("RESULT name=cancel_matched ok=%d\n", access("ended", F_OK) == 0);
  } else {
    while (access("computing", F_OK) != 0) usleep(10000);
    MPI_Probe(0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Irecv(field, sizeof field, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  fclose(fopen("ended", "w"));
  return MPI_Finalize();
}
