/* Each team restores, checks every word, and saves once. usage: unequal_ranks MIB NOISE(0|1)
 * SAVE(0|1) [MIB_OF_ODD_RANKS] */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
int Z;
static uint64_t noise(uint64_t i, int r) {
  if (!Z) return i / 64 % 9 + r + 1;
  uint64_t z = (i + 1) * 0x9e3779b97f4a7c15 + r * 0x1234567;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  return z ^ z >> 27;
}
int main(int c, char** v) {
  MPI_Init(&c, &v);
  int r, T, Ts, at;
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPIX_Team_info(&T, &Ts, &at);
  long n = atol(r % 2 && v[4] ? v[4] : v[1]) << 17;
  Z = atoi(v[2]);
  uint64_t* e = calloc(n, 8);
  MPI_Count s;
  char nm[9];
  sprintf(nm, "t%d", T);
  MPIX_State_protect("e", e, n, MPI_UINT64_T);
  MPIX_State_restore(MPI_COMM_WORLD, nm, &s);
  for (long i = 0; s >= 0 && i < n; i++)
    if (e[i] != noise(i, r + T * 9)) MPI_Abort(MPI_COMM_WORLD, 9);
  if (!r) printf("r%lld ", (long long)s), fflush(stdout);
  if (atoi(v[3])) {
    for (long i = 0; i < n; i++) e[i] = noise(i, r + T * 9);
    MPIX_State_save(MPI_COMM_WORLD, nm, s + 2);
  }
  MPI_Finalize();
}
