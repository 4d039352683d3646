// B1. -n 4. Both workers lock A before B. Rank 2 begins A's unlock, and then reads, changes and
// unlocks B. control: rank 2 leaves out MPIX_Win_unlock_begin. blind: it writes B without reading
// it first.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static const char* volatile at = "";
static void hung(int s) {
  printf("RESULT name=overtaker_deadlock ok=0 stuck_in=%s\n", at), fflush(stdout), _exit(1);
}
int main(int argc, char** argv) {
  int rank, control = 0, blind = 0, A = 0, B = 1, e = 0;
  for (int i = 1; i < argc; i++)
    control |= !strcmp(argv[i], "control"), blind |= !strcmp(argv[i], "blind");
  long *base, one = 1, v = 0;
  MPI_Win w;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w);
  MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
  if (rank == 3) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, A, 0, w), MPI_Win_flush(A, w);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 3) {
    usleep(500000);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, B, 0, w), MPI_Put(&one, 1, MPI_LONG, B, 0, 1, MPI_LONG, w);
    MPI_Win_unlock(B, w), MPI_Win_unlock(A, w);
  }
  if (rank == 2) {
    signal(SIGALRM, hung), alarm(12);
    e |= MPI_Win_lock(MPI_LOCK_EXCLUSIVE, A, 0, w),
        e |= MPI_Put(&one, 1, MPI_LONG, A, 0, 1, MPI_LONG, w);
    if (!control) e |= MPIX_Win_unlock_begin(A, w);
    at = "lock(B)", e |= MPI_Win_lock(MPI_LOCK_EXCLUSIVE, B, 0, w);
    if (!blind)
      at = "get(B)", e |= MPI_Get(&v, 1, MPI_LONG, B, 0, 1, MPI_LONG, w), at = "flush(B)",
      e |= MPI_Win_flush(B, w);
    v++, at = "put(B)", e |= MPI_Put(&v, 1, MPI_LONG, B, 0, 1, MPI_LONG, w);
    at = "unlock(B)", e |= MPI_Win_unlock(B, w), at = "unlock(A)", e |= MPI_Win_unlock(A, w);
    alarm(0), printf("RESULT name=overtaker_deadlock ok=%d\n", !e);
  }
  MPI_Win_free(&w), MPI_Finalize();
  return !!e;
}
