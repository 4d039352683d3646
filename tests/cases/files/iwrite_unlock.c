// mpiexec -n 3. When a rank's part of a nonblocking collective write lands: not before the other
// ranks have said what locks they hold, unless its own rank unlocks first.
#include <mpi.h>
#include <stdio.h>

static int rank;
static MPI_File file;

static int word_at(int index) {
  int word = 0;
  MPI_File_read_at(file, 4L * index, &word, 1, MPI_INT, MPI_STATUS_IGNORE);
  return word;
}

// The ranks take one lock in turn, so all but the last unlock before the others make the call.
static int counts_under_one_lock(MPI_Win win) {
  MPI_Request request;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  const int next = word_at(0) + 1;
  MPI_File_iwrite_at_all(file, 0, &next, 1, MPI_INT, &request);
  MPI_Win_unlock(0, win);
  return MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS && word_at(0) == 3;
}

// Rank 0 goes first, and holds a lock if `held` is a window. The others have `count` words.
static int lands_in_time(int index, MPI_Win held, int count) {
  const int seven = 7, locks = rank == 0 && held != MPI_WIN_NULL;
  const int is_refused = held != MPI_WIN_NULL && count > 0;
  const MPI_Offset place = 4L * (index + rank);
  int ok = 1;
  MPI_Request request;
  if (rank == 0) count = 1;
  if (locks) MPI_Win_lock_all(0, held);
  if (rank != 0) MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_iwrite_at_all(file, place, &seven, count, MPI_INT, &request);
  if (rank == 0) ok &= word_at(index) == 0, MPI_Barrier(MPI_COMM_WORLD);
  ok &= MPI_Wait(&request, MPI_STATUS_IGNORE) ==
        (is_refused ? MPI_ERR_UNSUPPORTED_OPERATION : MPI_SUCCESS);
  if (is_refused) {
    ok &= word_at(index + rank) == 0;
    MPI_Barrier(MPI_COMM_WORLD);
    ok &= !MPI_File_write_at_all(file, place, &seven, count, MPI_INT, MPI_STATUS_IGNORE);
  }
  if (locks) MPI_Win_unlock_all(held);
  return ok && word_at(index + rank) == seven * count;
}

int main(int argc, char** argv) {
  int* base;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "words", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  const int windowless = lands_in_time(1, MPI_WIN_NULL, 1);
  MPI_File_set_atomicity(file, 0);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  const int counted = counts_under_one_lock(win);
  int held = lands_in_time(4, win, 1);
  held &= lands_in_time(7, win, 0);
  MPI_File_set_atomicity(file, 1);
  held &= lands_in_time(10, win, 1);
  const int ok = windowless && counted && held;
  printf("RESULT name=iwrite_unlock ok=%d windowless=%d counted=%d held=%d\n", ok, windowless,
         counted, held);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
