// mpiexec -n 3 --machines 3. Ranks 0 and 1 keep an MPI_Win_lock_all on one window, and rank 1 a
// shared lock on another. They lose rank 2, and must be able to save results without unlocking.
//   silence  rank 2's machine freezes for good. Rank 0 saves before it is expelled, too.
//   report   rank 2 is killed in epochs on rank 0, whose reports then refuse rank 1 both locks.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static int saves(const char* name) {
  MPI_File file;
  return !MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                        &file) &&
         !MPI_File_write(file, name, 1, MPI_CHAR, MPI_STATUS_IGNORE) &&
         !MPI_File_write_shared(file, name, 1, MPI_CHAR, MPI_STATUS_IGNORE) &&
         !MPI_File_close(&file);
}

static int use(MPI_Win win, int target) {
  static int word;
  int error;
  MPI_Get(&word, 1, MPI_INT, target, 0, 1, MPI_INT, win);
  MPI_Error_class(MPI_Win_flush(target, win), &error);
  return error;
}

static int hear(int rank) {
  return MPI_Recv(0, 0, MPI_INT, rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void tell(int rank) { MPI_Send(0, 0, MPI_INT, rank, 0, MPI_COMM_WORLD); }

static int outlive_silence(int rank, MPI_Win all, MPI_Win one) {
  if (rank == 2) hear(0), hear(1), kill(0, SIGSTOP);
  MPI_Win_lock_all(0, all);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, one);
  const int ok = !use(all, 2) && (rank == 0 || !use(one, 2));
  tell(2);
  while (use(all, 2) == MPI_SUCCESS) continue;
  return ok && (rank == 1 || saves("log")) && hear(2) != MPI_SUCCESS && saves("results");
}

static int outlive_holder(int rank, MPI_Win all, MPI_Win one) {
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, all), use(all, 0);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, one), use(one, 0);
    raise(SIGKILL);
  }
  hear(2);
  if (rank == 0) return 1;
  MPI_Win_lock_all(0, all);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, one);
  return use(all, 0) == MPIX_ERR_LOCK_RECLAIMED && use(one, 0) == MPIX_ERR_LOCK_RECLAIMED &&
         saves("results");
}

static MPI_Win new_window(void) {
  int* base;
  MPI_Win win;
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  return win;
}

int main(int argc, char** argv) {
  const int report = strcmp(argv[argc - 1], "report") == 0;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win all = new_window(), one = new_window();
  if (rank == 2) hear(0), hear(1);
  if (rank < 2) tell(2);
  const int ok = (report ? outlive_holder : outlive_silence)(rank, all, one);
  printf("RESULT name=saved_after_loss rank=%d ok=%d\n", rank, ok);
  tell(1 - rank), hear(1 - rank);
  MPI_Win_unlock(report ? 0 : 2, one);
  MPI_Win_unlock_all(all);
  MPI_Finalize();
  return !ok;
}
