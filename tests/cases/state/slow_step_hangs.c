// Steps are quick for 3 s, and one then takes 4 s at rank 0, as for output. The ranks keep in step
// through a shared window. usage: slow_steps sync|get|swap|load|fetch|free|barrier    says how rank
// 1 waits for rank 0: `free` does not wait, and goes to MPI_Finalize.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int me, unit;
  long value = 0;
  MPI_Aint bytes;
  volatile long* flag;
  MPI_Win win;
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Win_allocate_shared(me ? 0 : 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &flag, &win);
  MPI_Win_shared_query(win, 0, &bytes, &unit, &flag);
  if (me == 0) *flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (!strcmp(argv[1], "free"))
    MPI_Win_free(&win);
  else
    MPI_Win_lock_all(MPI_MODE_NOCHECK, win);
  MPIX_State_protect("value", &value, 1, MPI_LONG);
  for (long step = 1, seen = 0; step <= 1510; ++step) {
    if (!strcmp(argv[1], "barrier"))
      MPI_Barrier(MPI_COMM_WORLD);
    else if (!strcmp(argv[1], "free")) {
    } else if (me == 0)
      *flag = step, MPI_Win_sync(win);
    else if (!strcmp(argv[1], "sync"))
      while (*flag < step) MPI_Win_sync(win);
    else if (!strcmp(argv[1], "load"))
      while (*flag < step) {
      }
    else if (!strcmp(argv[1], "get"))
      while (seen < step)
        MPI_Get(&seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win), MPI_Win_flush_local(0, win);
    else if (!strcmp(argv[1], "swap"))
      while (seen < step)
        MPI_Compare_and_swap(&value, &value, &seen, MPI_LONG, 0, 0, win), MPI_Win_flush_all(win);
    else
      while (seen < step)
        MPI_Fetch_and_op(NULL, &seen, MPI_LONG, 0, 0, MPI_NO_OP, win), MPI_Win_flush(0, win);
    if (me == 0) usleep(step == 1500 && argc < 3 ? 4000000 : 2000);
    MPIX_State_offer(MPI_COMM_WORLD, "tide", step);
  }
  if (win != MPI_WIN_NULL) MPI_Win_unlock_all(win), MPI_Win_free(&win);
  MPI_Finalize();
  if (me == 0) puts("finished");
}
