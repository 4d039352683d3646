// Even and odd ranks use two windows over the same bytes of rank 0. For a second, each puts its
// count into a common word and into its own, without rest. Nobody may be overtaken for all that
// time, and each rank's last count must be there.
// The argument is all, for one epoch of MPI_Win_lock_all, or shared|exclusive, for a lock each
// time. With "neighbour" after it, the second window has those bytes at rank 1.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kLeastRounds = 5 };

int main(int argc, char** argv) {
  const int all = !strcmp(argv[1], "all");
  const int mode = !strcmp(argv[1], "shared") ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE;
  int rank, size;
  long *base, rounds = 0, found, least, total;
  MPI_Win wins[2];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Aint bytes = 8 * (size + 1);
  if (argc > 2) {
    MPI_Comm machine;
    MPI_Win shared;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    MPI_Win_allocate_shared(bytes, 8, MPI_INFO_NULL, machine, &base, &shared);
    MPI_Win_shared_query(shared, 0, &bytes, &(int){0}, &base);
    MPI_Win_create(base, bytes, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &wins[0]);
  } else {
    MPI_Win_allocate(bytes, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &wins[0]);
  }
  MPI_Win_create(base, bytes, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &wins[1]);
  const MPI_Win win = wins[rank % 2];
  const int target = argc > 2 ? rank % 2 : 0;
  if (all) MPI_Win_lock_all(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  for (const double end = MPI_Wtime() + 1; MPI_Wtime() < end;) {
    ++rounds;
    if (!all) MPI_Win_lock(mode, target, 0, win);
    MPI_Put(&rounds, 1, MPI_LONG, target, size, 1, MPI_LONG, win);
    MPI_Put(&rounds, 1, MPI_LONG, target, rank, 1, MPI_LONG, win);
    all ? MPI_Win_flush(target, win) : MPI_Win_unlock(target, win);
  }
  if (all) MPI_Win_unlock_all(win);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, wins[0]);
  MPI_Get(&found, 1, MPI_LONG, 0, rank, 1, MPI_LONG, wins[0]);
  MPI_Win_unlock(0, wins[0]);
  if (found != rounds) rounds = -1;
  MPI_Allreduce(&rounds, &least, 1, MPI_LONG, MPI_MIN, MPI_COMM_WORLD);
  MPI_Allreduce(&rounds, &total, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0)
    printf("RESULT name=hot_overlap ok=%d least=%ld total=%ld\n", least >= kLeastRounds, least,
           total);
  MPI_Win_free(&wins[1]);
  MPI_Win_free(&wins[0]);
  return MPI_Finalize();
}
