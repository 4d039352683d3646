/* Restores, checks every word, and then saves twice. usage: restore_without_room MIB */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
static uint64_t noise(uint64_t i, int rank, long step) {
  uint64_t z = (i + 1) * 0x9e3779b97f4a7c15 + rank * 0x1234567 + step * 0x777777777;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long words = atol(argv[1]) << 17;
  uint64_t* eta = calloc(words, 8);
  MPI_Count step;
  MPIX_State_protect("eta", eta, words, MPI_UINT64_T);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  for (long i = 0; step >= 0 && i < words; i++)
    if (eta[i] != noise(i, rank, step)) MPI_Abort(MPI_COMM_WORLD, 9);
  if (!rank) printf("restored %lld\n", (long long)step), fflush(stdout);
  if (step < 0) step = 0;
  for (int k = 0; k < 2; k++) {
    step++;
    for (long i = 0; i < words; i++) eta[i] = noise(i, rank, step);
    MPIX_State_save(MPI_COMM_WORLD, "tide", step);
  }
  MPI_Finalize();
}
