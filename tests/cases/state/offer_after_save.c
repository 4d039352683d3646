/* Members pass from one rank to another, as in load balancing. The first offers its step, and then
   sends the member on. The second advances it, saves it, and later restores it. With "control" the
   first rank saves instead of offering. usage: offer_after_save SECONDS WORDS [control] */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm W = MPI_COMM_WORLD, S = MPI_COMM_SELF;
  int rank, size, counts[2] = {0, 0};
  long words = atol(argv[2]);
  MPI_Comm_rank(W, &rank), MPI_Comm_size(W, &size);
  int peer = (rank + size / 2) % size, gives = rank >= size / 2;
  double *eta = malloc(8 * words), end = MPI_Wtime() + atof(argv[1]);
  char name[40];
  MPI_Count step;
  MPIX_State_protect("eta", eta, words, MPI_DOUBLE);
  for (int n = 0, goes_on = 1; goes_on; n += 2) {
    sprintf(name, "member %d.%d", rank % (size / 2), n % 16);
    if (gives) {
      for (long i = 0; i < words; i++) eta[i] = drand48();
      eta[0] = n;
      (argc > 3 ? MPIX_State_save : MPIX_State_offer)(S, name, n);
      MPI_Send(eta, 1, MPI_DOUBLE, peer, 0, W);
      MPI_Recv(&goes_on, 1, MPI_INT, peer, 0, W, MPI_STATUS_IGNORE);
      continue;
    }
    MPI_Recv(eta, 1, MPI_DOUBLE, peer, 0, W, MPI_STATUS_IGNORE);
    eta[0]++;
    MPIX_State_save(S, name, n + 1);
    MPIX_State_restore(S, name, &step);
    counts[0]++;
    if (step != n + 1)
      counts[1]++, printf("saved step %d, and restored step %lld with eta %g\n", n + 1,
                          (long long)step, eta[0]);
    goes_on = MPI_Wtime() < end;
    MPI_Send(&goes_on, 1, MPI_INT, peer, 0, W);
  }
  MPI_Allreduce(MPI_IN_PLACE, counts, 2, MPI_INT, MPI_SUM, W);
  if (!rank) printf("saves=%d older=%d\n", counts[0], counts[1]);
  MPI_Finalize();
}
