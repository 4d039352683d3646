// A holder dies after a put of 8 cells, and rank 2 then saves a put to cell 1. The owner stores to
// cell 1, which must leave the report usable, and then to cell 2, which must spoil it.
//   unlocked    it takes no lock
//   old_lock    its shared lock is older than the report
//   signs       it flips the top bit of two cells
//   reattached  it stores while the memory is detached
//   restored    cells 0 and 1 are then restored through a second window
//   long        the put has 256 MiB, and rank 2's epoch must end within 5 s
//   at_once     it only stores to the last cell, as soon as it can have a lock
// With "control" it makes no store that would spoil the report.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int has(char** words, const char* word) {
  while (*words && strcmp(*words, word)) words++;
  return *words != NULL;
}

static int read_report(MPI_Win win) {
  MPI_Aint offset, length;
  int count, flags;
  MPIX_Win_reclaim_count(win, 0, &count);
  return MPIX_Win_reclaim_ranges(win, 0, 0, 1, &offset, &length, &flags);
}

int main(int c, char** v) {
  const int cells = has(v, "long") ? 32 << 20 : 8, control = has(v, "control");
  const int locks = !has(v, "unlocked") && !has(v, "old_lock");
  unsigned long *base = calloc(cells, 8), saved = 7;
  int rank, count, ok = 1;
  MPI_Aint at = 0;
  MPI_Count step;
  MPI_Win win, second;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (has(v, "reattached")) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_attach(win, base, 8L * cells), MPI_Get_address(base, &at);
    MPI_Bcast(&at, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  } else if (has(v, "mapped")) {
    MPI_Win_allocate(rank == 0 ? 8L * cells : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  } else {
    MPI_Win_create(base, 8L * cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  }
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 0 && has(v, "restored")) {
    MPI_Win_create(base, 16, 1, MPI_INFO_NULL, MPI_COMM_SELF, &second);
    MPIX_Win_checkpoint(second, "second", 1);
  }
  if (rank == 0 && has(v, "old_lock")) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPI_Put(memset(malloc(8L * cells), 1, 8L * cells), cells, MPI_LONG, 0, at, cells, MPI_LONG,
            win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (has(v, "at_once")) {
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
    }
    if (!control) base[cells - 1] = 42;
    MPI_Win_unlock(0, win);
    ok = read_report(win) == (control ? MPI_SUCCESS : MPI_ERR_RMA_CONFLICT);
    printf("RESULT name=plain_store ok=%d\n", ok);
  } else if (rank == 2) {
    const double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &count);
    MPI_Put(&saved, 1, MPI_LONG, 0, at + 8, 1, MPI_LONG, win);
    ok = MPI_Win_unlock(0, win) == MPI_SUCCESS && count == 1 && MPI_Wtime() - began < 5;
    printf("RESULT name=plain_store ok=%d next_epoch=%.3fs\n", ok, MPI_Wtime() - began);
    MPI_Send(0, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(0, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    base[1] = 42;
    const int after_first = read_report(win);
    if (locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    if (has(v, "reattached")) MPI_Win_detach(win, base);
    if (!control && has(v, "signs")) base[2] ^= 1UL << 63, base[3] ^= 1UL << 63;
    if (!control && !has(v, "signs")) base[2] = 42;
    if (has(v, "reattached")) MPI_Win_attach(win, base, 8L * cells);
    if (!has(v, "unlocked")) ok = MPI_Win_unlock(0, win) == MPI_SUCCESS;
    if (has(v, "restored")) ok &= MPIX_Win_restore(second, "second", &step) == MPI_SUCCESS;
    const int after_second = read_report(win);
    ok &= !after_first && after_second == (control ? MPI_SUCCESS : MPI_ERR_RMA_CONFLICT);
    printf("RESULT name=plain_store ok=%d first=%d second=%d\n", ok, after_first, after_second);
    if (has(v, "restored")) MPI_Win_free(&second);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
