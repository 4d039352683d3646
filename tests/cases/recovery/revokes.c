// Revoking a communicator of two ranks should cost those two, not every rank of the job. Each pair
// revokes ROUNDS communicators of its own. Run: mpiexec -n 1024 --machines 64 revokes [ROUNDS=20]
// ok=1 if a rank that belongs to none of them grows by less than 128 KiB.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static long private_kib(void) {
  char line[256];
  long kib = 0;
  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kib);
  fclose(status);
  return kib;
}

static double run(MPI_Comm pair, int rounds, int revoke) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  for (int round = 0; pair != MPI_COMM_NULL && round < rounds; ++round) {
    MPI_Comm copy;
    int flag = 1;
    MPI_Comm_dup(pair, &copy);
    if (revoke) MPIX_Comm_revoke(copy);
    MPIX_Comm_agree(copy, &flag);
    MPI_Comm_free(&copy);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime() - start;
}

int main(int argc, char** argv) {
  int me, ranks;
  MPI_Comm pair;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int rounds = argc > 1 ? atoi(argv[1]) : 20;
  MPI_Comm_split(MPI_COMM_WORLD, me < 2 ? MPI_UNDEFINED : me / 2, me, &pair);
  const double plain = run(pair, rounds, 0);
  const long before = private_kib();
  const double revoking = run(pair, rounds, 1);
  for (int i = 0; i < 30; ++i) MPI_Barrier(MPI_COMM_WORLD);
  const long grew = private_kib() - before;
  if (me == 0)
    printf(
        "RESULT name=revokes ok=%d ranks=%d plain_s=%.2f revoking_s=%.2f bystander_grew_kib=%ld\n",
        grew < 128, ranks, plain, revoking, grew);
  MPI_Finalize();
  return me == 0 && grew >= 128;
}
