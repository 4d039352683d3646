// Rank 1 dies with an unflushed put in window A. The bytes are then saved anew through window B.
// late: A is dynamic, B is made between the put and the death, and rank 2 puts through B.
// store: the owner stores under its own lock on B.   control: B is made first, and rank 2 puts.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int c, char** v) {
  int r, count = 0, late = !strcmp(v[1], "late"), store = !strcmp(v[1], "store"), flags = -1;
  MPI_Win a, b;
  MPI_Aint at = 0, offset, length;
  long torn = 1, saved = 2;
  volatile long* p = calloc(8, 8);
  MPI_Init(&c, &v);
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (store)
    MPI_Win_create((void*)p, 64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &a);
  else
    MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &a), MPI_Win_attach(a, (void*)p, 64),
        MPI_Get_address((void*)p, &at);
  MPI_Bcast(&at, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  if (!late) MPI_Win_create((void*)p, 64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &b);
  if (r == 1)
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, a), MPI_Put(&torn, 1, MPI_LONG, 0, at, 1, MPI_LONG, a),
        MPI_Win_flush_local(0, a);
  while (r == 0 && *p != 1) usleep(1000);
  MPI_Barrier(MPI_COMM_WORLD);
  if (late) MPI_Win_create((void*)p, 64, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &b);
  MPI_Win_set_errhandler(a, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(b, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (r == 1) usleep(200000), raise(SIGKILL);
  MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);  // fails at the death
  if (r == (store ? 0 : 2)) {
    int e = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, b);
    if (store)
      *p = saved;
    else
      e |= MPI_Put(&saved, 1, MPI_LONG, 0, 0, 1, MPI_LONG, b);
    e |= MPI_Win_unlock(0, b);
    MPIX_Win_reclaim_count(a, 0, &count);
    int ranges = MPIX_Win_reclaim_ranges(a, 0, 0, 1, &offset, &length, &flags);
    printf("RESULT name=late_second_window ok=%d save=%d reports=%d ranges=%d flags=%d\n",
           !e && count == 1 && (ranges || flags), e, count, ranges, flags);
  }
  int flag = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  MPI_Win_free(&a);
  MPI_Win_free(&b);
  return MPI_Finalize();
}
