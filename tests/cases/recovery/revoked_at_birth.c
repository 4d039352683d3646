// mpiexec -n 40. One rank revokes each new communicator as soon as it has it. The others must still
// get theirs, or its shrink would wait for them for ever. With "control" a barrier comes first.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { kInter, kInterFromGroups, kFromGroup, kOfGroup, kDuplicate, kWays };

static MPI_Comm half;
static MPI_Group everyone, own, other;

// Ranks that are slow to pass a result on let the revocation overtake it.
static void nap(int signal_number) { usleep(1000); }

static int create(int way, int side, MPI_Comm* made) {
  switch (way) {
    case kInter:
      return MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - side, 0, made);
    case kInterFromGroups:
      return MPI_Intercomm_create_from_groups(own, 0, other, 0, "both", MPI_INFO_NULL,
                                              MPI_ERRORS_RETURN, made);
    case kFromGroup:
      return MPI_Comm_create_from_group(everyone, "all", MPI_INFO_NULL, MPI_ERRORS_RETURN, made);
    case kOfGroup:
      return MPI_Comm_create_group(MPI_COMM_WORLD, everyone, 0, made);
    default:
      return MPI_Comm_dup(MPI_COMM_WORLD, made);
  }
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
  MPI_Comm_group(MPI_COMM_WORLD, &everyone), MPI_Comm_group(half, &own);
  MPI_Group_difference(everyone, own, &other);
  signal(SIGALRM, nap), ualarm(2000, 2000 + 10 * rank);
  for (int round = 0; round < 20 * kWays; ++round) {
    MPI_Comm made, shrunk;
    const int error = create(round % kWays, rank % 2, &made);
    if (error != MPI_SUCCESS) {
      printf("RESULT name=revoked_at_birth ok=0 round=%d error=%d\n", round, error), fflush(stdout);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    if (argc > 1) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MPIX_Comm_revoke(made);
    if (MPIX_Comm_shrink(made, &shrunk) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 2);
    MPI_Comm_free(&made), MPI_Comm_free(&shrunk);
  }
  ualarm(0, 0);
  if (rank == 0) puts("RESULT name=revoked_at_birth ok=1");
  return MPI_Finalize();
}
