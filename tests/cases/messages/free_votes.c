// Ranks work in steps on a duplicate of MPI_COMM_WORLD, and agree after each whether it succeeded.
// In the third step the last rank has an error and gives up: it frees the communicator and
// finalizes. The others' next two agreements must not report that every rank said yes.
// "shrink", "dup", "split", "respawn", "replace": that call in place of the agreement. "revoke": it
// revokes first. "control": it finalizes without freeing the communicator.
// "leader": the others name it as their leader in MPI_Intercomm_create.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

static int given(char** words, const char* word) {
  while (*++words)
    if (!strcmp(*words, word)) return 1;
  return 0;
}

int main(int argc, char** argv) {
  int rank, size;
  MPI_Comm comm;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_rank(comm, &rank);
  MPI_Comm_size(comm, &size);
  for (int step = 0; step < 4; ++step) {
    MPI_File input;
    if (step == 2 && rank == size - 1 &&
        MPI_File_open(MPI_COMM_SELF, "no-such-input", MPI_MODE_RDONLY, MPI_INFO_NULL, &input)) {
      if (given(argv, "revoke")) MPIX_Comm_revoke(comm);
      break;
    }
    int flag = 1, members = 0, error;
    MPI_Comm made = MPI_COMM_NULL;
    if (given(argv, "shrink"))
      error = MPIX_Comm_shrink(comm, &made);
    else if (given(argv, "respawn"))
      error = MPIX_Comm_respawn(comm, &made);
    else if (given(argv, "replace"))
      error = MPIX_Comm_replace(comm, MPI_COMM_WORLD, &made);
    else if (given(argv, "dup"))
      error = MPI_Comm_dup(comm, &made);
    else if (given(argv, "split"))
      error = MPI_Comm_split(comm, 0, rank, &made);
    else if (given(argv, "leader") && step >= 2)
      error = MPI_Intercomm_create(comm, size - 1, MPI_COMM_NULL, 0, 0, &made);
    else
      error = MPIX_Comm_agree(comm, &flag);
    MPI_Error_class(error, &error);
    if (made != MPI_COMM_NULL) MPI_Comm_size(made, &members), MPI_Comm_free(&made);
    if (step < 2) continue;
    const int ok = given(argv, "shrink") ? !error && members == size - 1 : error != MPI_SUCCESS;
    printf("RESULT name=free_votes ok=%d rank=%d error=%d flag=%d members=%d\n", ok, rank, error,
           flag, members);
  }
  if (!given(argv, "control")) MPI_Comm_free(&comm);
  MPI_Finalize();
}
