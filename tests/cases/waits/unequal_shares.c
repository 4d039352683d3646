// Ranks of one host each put into a window of their own on the other, as fast as the link allows.
// There is no fault. Rank 0 moves each MiB in puts of `piece` bytes, and the others in one put.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me, ranks, bytes = 1 << 20;
  MPI_Comm_rank(MPI_COMM_WORLD, &me), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  int senders = ranks / 2, piece = me < atoi(argv[2]) ? atoi(argv[1]) : bytes;
  char *base, *out = malloc(bytes);
  MPI_Win win;
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  if (me == 0) puts("ready"), fflush(stdout);
  MPI_Barrier(MPI_COMM_WORLD);
  double moved = 0, all[ranks];
  unsigned long noise = me + 1;
  for (double end = MPI_Wtime() + 10; me < senders && MPI_Wtime() < end;
       moved += MPI_Wtime() < end) {
    for (int i = 0; i < bytes / 8; i++)
      ((unsigned long*)out)[i] = noise ^= (noise ^= (noise ^= noise << 13) >> 7) << 17;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me + senders, 0, win);
    for (int at = 0; at < bytes; at += piece)
      MPI_Put(out + at, piece, MPI_BYTE, me + senders, at, piece, MPI_BYTE, win);
    MPI_Win_unlock(me + senders, win);
  }
  MPI_Gather(&moved, 1, MPI_DOUBLE, all, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
  if (me == 0) {
    printf("MiB:");
    for (int r = 0; r < senders; r++) printf(" %.0f", all[r]);
    puts("");
  }
  MPI_Win_free(&win), MPI_Finalize();
}
