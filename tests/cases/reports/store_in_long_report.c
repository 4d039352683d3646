// A holder dies after a put of 24 MiB, or with "scattered" of every other word of 48 MiB. Under its
// own lock the owner puts to one word near the end, which must leave the report usable. In its next
// epoch it stores to the last word, and the report must be refused. "dynamic" has such a window,
// and "detached" also detaches and unmaps the memory before the unlock. With "control" the owner
// makes no store. With "beside" the report also has a word that is attached by itself, which the
// owner detaches before its store.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
enum { WORDS = 3 << 20 };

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
  const int step = has(v, "scattered") ? 2 : 1, control = has(v, "control");
  const MPI_Aint bytes = 8L * WORDS * step;
  long *cells = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), one = 1;
  int rank, ok = 1;
  static long word;
  MPI_Aint at = 0, at_word = 0;
  MPI_Win win;
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (has(v, "dynamic") || has(v, "detached")) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
    MPI_Win_attach(win, cells, bytes), MPI_Get_address(cells, &at);
  } else {
    MPI_Win_allocate(rank == 0 ? bytes : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &win);
  }
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Bcast(&at, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  if (has(v, "beside")) {
    MPI_Win_attach(win, &word, 8), MPI_Get_address(&word, &at_word);
    MPI_Bcast(&at_word, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  }
  if (rank == 1) {
    MPI_Datatype spread;
    MPI_Type_vector(WORDS, 1, step, MPI_LONG, &spread), MPI_Type_commit(&spread);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(calloc(WORDS, 8), WORDS, MPI_LONG, 0, at, 1, spread, win);
    if (has(v, "beside")) MPI_Put(&one, 1, MPI_LONG, 0, at_word, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPIX_ERR_LOCK_RECLAIMED) {
  }
  MPI_Put(&one, 1, MPI_LONG, 0, at + bytes - 8L * step * 5000, 1, MPI_LONG, win);
  ok &= MPI_Win_unlock(0, win) == MPI_SUCCESS;
  const int after_put = read_report(win);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  if (has(v, "beside")) MPI_Win_detach(win, &word);
  if (!control) cells[(WORDS - 1L) * step] = 42;
  if (has(v, "detached")) MPI_Win_detach(win, cells), munmap(cells, bytes);
  ok &= MPI_Win_unlock(0, win) == MPI_SUCCESS;
  const int after_store = read_report(win);
  ok &= after_put == MPI_SUCCESS && after_store == (control ? MPI_SUCCESS : MPI_ERR_RMA_CONFLICT);
  printf("RESULT name=store_in_long_report ok=%d after_put=%d after_store=%d\n", ok, after_put,
         after_store);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
