// Rank 0 exposes cells 0 to 7 in one window, and cells 2 to 9 in another. A holder dies after a put
// of cells 0 to 3 through the first. Rank 2 then saves a put of cells 3 and 9 through the second,
// with the value that cell 3 has already. A rollback must undo cells 0 to 2, and only those.
// The memory is from malloc, or with "mapped" from MPI_Alloc_mem. "first" or "second" makes that
// window dynamic. With "control" the saved put goes through the first window. With "store"
// the owner stores to cell 3 under its lock on the second, and the report must be refused.
// With "neighbour" the memory is shared, and the second window is used at rank 3. With "remapped"
// it is over a second mapping. No cell may then be called safe to roll back. "file" shares a file,
// unless "apart" gives each rank its own, which must leave all four cells safe.
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int has(char** words, const char* word) {
  while (*words && strcmp(*words, word)) words++;
  return *words != NULL;
}

// Returns the displacement of `cells` at rank 0.
static MPI_Aint expose(long* cells, int is_dynamic, MPI_Win* win) {
  MPI_Aint start = 0;
  if (is_dynamic) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, win);
    MPI_Win_attach(*win, cells, 64);
    MPI_Get_address(cells, &start);
  } else {
    MPI_Win_create(cells, 64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, win);
  }
  MPI_Win_set_errhandler(*win, MPI_ERRORS_RETURN);
  MPI_Bcast(&start, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  return start;
}

static long* shared_cells(int rank) {
  long* cells;
  MPI_Aint bytes;
  int unit;
  MPI_Win win;
  MPI_Win_allocate_shared(rank == 0 ? 80 : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &win);
  MPI_Win_shared_query(win, 0, &bytes, &unit, &cells);
  return cells;
}

static long* cells_in_file(int owner) {
  char name[32];
  sprintf(name, "cells%d", owner);
  const int file = open(name, O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 80) != 0) exit(2);
  return mmap(0, 80, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

int main(int c, char** v) {
  int rank, ok = 1;
  const long zeros[4] = {0}, ones[4] = {1, 1, 1, 1};
  long* cells = malloc(80);
  MPI_Win first, second;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (has(v, "mapped")) MPI_Alloc_mem(80, MPI_INFO_NULL, &cells);
  const int target = has(v, "neighbour") ? 3 : 0;
  const int is_hidden = (target != 0 || has(v, "remapped")) && !has(v, "apart");
  if (target != 0) cells = shared_cells(rank);
  if (has(v, "file")) cells = cells_in_file(is_hidden && target != 0 ? 0 : rank);
  long* const again = has(v, "remapped") ? cells_in_file(rank) : cells;
  memset(cells, 0, 80);
  const MPI_Aint at = expose(cells, has(v, "first"), &first);
  const MPI_Aint at_second = expose(again + 2, has(v, "second"), &second);
  if (rank == 2) {  // older than the holder's put, so it rewrites nothing
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, second);
    MPI_Put(zeros, 1, MPI_LONG, 0, at_second, 1, MPI_LONG, second);
    MPI_Win_unlock(0, second);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, first);
    MPI_Put(ones, 4, MPI_LONG, 0, at, 4, MPI_LONG, first);
    MPI_Win_flush_local(0, first);
    raise(SIGKILL);
  } else if (has(v, "store")) {
    MPI_Aint offset, length;
    int count, flags;
    MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int stores = 0; stores < 2 && rank == 0; stores++) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, second);
      cells[stores ? 3 : 4] = 42;
      MPI_Win_unlock(0, second);
      MPIX_Win_reclaim_count(first, 0, &count);
      const int error = MPIX_Win_reclaim_ranges(first, 0, 0, 1, &offset, &length, &flags);
      ok &= error == (stores ? MPI_ERR_RMA_CONFLICT : MPI_SUCCESS);
      printf("RESULT name=second_window ok=%d error=%d\n", ok, error);
    }
  } else if (rank == 2) {
    MPI_Aint offsets[4], lengths[4];
    MPI_Count ranges = 0;
    MPI_Datatype ends;
    int count = 0, origin, cause, flags[4];
    long found[4];
    MPI_Type_vector(2, 1, 6, MPI_LONG, &ends), MPI_Type_commit(&ends);
    MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!has(v, "control")) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, second);
      MPI_Put(ones, 2, MPI_LONG, target, at_second + 8, 1, ends, second);
      ok = MPI_Win_unlock(target, second) == MPI_SUCCESS;
    }
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, first);
    MPIX_Win_reclaim_count(first, 0, &count);
    if (has(v, "control")) MPI_Put(ones, 1, MPI_LONG, 0, at + 24, 1, MPI_LONG, first);
    MPIX_Win_reclaim_count(first, 0, &count);
    MPIX_Win_reclaim_info(first, 0, 0, &origin, &cause, &ranges);
    ok &= MPIX_Win_reclaim_ranges(first, 0, 0, 4, offsets, lengths, flags) == MPI_SUCCESS;
    for (int i = 0; ok && i < ranges; i++) {
      if (flags[i] != 0) continue;
      MPI_Put(zeros, (int)lengths[i], MPI_BYTE, 0, offsets[i], (int)lengths[i], MPI_BYTE, first);
    }
    MPIX_Win_repaired(first, 0);
    MPI_Get(found, 4, MPI_LONG, 0, at, 4, MPI_LONG, first);
    ok &= MPI_Win_unlock(0, first) == MPI_SUCCESS && found[3] == !has(v, "apart");
    if (is_hidden) ok &= lengths[0] >= 24 && flags[0] == MPIX_RANGE_DIRECT;
    if (!is_hidden) ok &= !memcmp(found, zeros, 24);
    printf("RESULT name=second_window ok=%d cells=%ld,%ld,%ld,%ld\n", ok, found[0], found[1],
           found[2], found[3]);
  }
  MPI_Win_free(&second);
  MPI_Win_free(&first);
  MPI_Finalize();
  return !ok;
}
