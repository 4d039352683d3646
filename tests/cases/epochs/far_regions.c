// One accumulate adds to two regions of a dynamic window, by a type of absolute addresses, and its
// origin dies before the unlock. The report must name exactly the words that changed.
// usage: far_regions [heap] [control]
// One region is a large block from malloc. The other lies at a low address, as does the heap of a
// program that is linked with -no-pie. With `heap` it is a small block from malloc.
// The control takes two large blocks.
#define _GNU_SOURCE
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { OWNER, VICTIM, HEIR, WORDS = 64 };

int main(int argc, char** argv) {
  int rank, control = 0, heap = 0;
  for (int i = 1; i < argc; i++) {
    control |= !strcmp(argv[i], "control");
    heap |= !strcmp(argv[i], "heap");
  }
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win win;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Aint at[2];
  if (rank == OWNER) {
    void* region[2] = {malloc(WORDS * sizeof(long)), malloc(1 << 20)};
    if (control)
      region[0] = malloc(1 << 20);
    else if (!heap)
      region[0] =
          mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    for (int i = 0; i < 2; i++) {
      memset(region[i], 0, WORDS * sizeof(long));
      MPI_Win_attach(win, region[i], WORDS * sizeof(long));
      MPI_Get_address(region[i], &at[i]);
    }
  }
  MPI_Bcast(at, 2, MPI_AINT, OWNER, MPI_COMM_WORLD);
  int ok = 1;
  if (rank == OWNER) {
    for (int done = 0; !done;) MPI_Iprobe(HEIR, 0, MPI_COMM_WORLD, &done, MPI_STATUS_IGNORE);
    MPI_Recv(NULL, 0, MPI_INT, HEIR, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else if (rank == VICTIM) {
    const long zeros[2] = {0, 0}, ones[2] = {1, 1};
    MPI_Datatype both;
    MPI_Type_create_hindexed_block(2, 1, at, MPI_LONG, &both);
    MPI_Type_commit(&both);
    for (int i = 0; i < 1000; i++) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, OWNER, 0, win);
      MPI_Accumulate(zeros, 2, MPI_LONG, OWNER, 0, 1, both, MPI_SUM, win);
      MPI_Win_unlock(OWNER, win);
    }
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, OWNER, 0, win);
    for (int i = 0; i < WORDS; i++) {
      MPI_Accumulate(ones, 2, MPI_LONG, OWNER, i * sizeof(long), 1, both, MPI_SUM, win);
      MPI_Win_flush_local(OWNER, win);
    }
    raise(SIGKILL);
  } else {
    MPI_Recv(NULL, 0, MPI_INT, VICTIM, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    long words[2][WORDS];
    MPI_Aint offsets[2 * WORDS], lengths[2 * WORDS];
    int flags[2 * WORDS], reports = 0, origin, cause, changed = 0, named = 0, wrong = 0;
    MPI_Count ranges = 0;
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, OWNER, 0, win);
    error |= MPIX_Win_reclaim_count(win, OWNER, &reports);
    error |= MPIX_Win_reclaim_info(win, OWNER, 0, &origin, &cause, &ranges);
    error |= MPIX_Win_reclaim_ranges(win, OWNER, 0, 2 * WORDS, offsets, lengths, flags);
    for (int i = 0; i < 2; i++)
      MPI_Get(words[i], WORDS, MPI_LONG, OWNER, at[i], WORDS, MPI_LONG, win);
    error |= MPI_Win_unlock(OWNER, win);
    for (int i = 0; i < 2 * WORDS; i++) {
      const MPI_Aint place = at[i / WORDS] + i % WORDS * sizeof(long);
      int is_named = 0, is_changed = words[i / WORDS][i % WORDS] != 0;
      for (int r = 0; r < ranges; r++)
        is_named |= offsets[r] <= place && place < offsets[r] + lengths[r];
      changed += is_changed, named += is_named, wrong += is_named != is_changed;
    }
    ok = !error && wrong == 0;
    printf(
        "RESULT name=far_regions ok=%d regions=%#lx,%#lx error=%d reports=%d words_changed=%d "
        "words_reported=%d\n",
        ok, (long)at[0], (long)at[1], error, reports, changed, named);
    fflush(stdout);
    MPI_Send(NULL, 0, MPI_INT, OWNER, 0, MPI_COMM_WORLD);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
