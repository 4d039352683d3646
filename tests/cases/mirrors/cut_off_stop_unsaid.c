// "write": adds 100 to four mirrored windows, saves its state, and then only offers. "read": prints
// the names of the windows that lack that.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  long hundred = 100, old;
  MPI_Win win;
  char name[8];
  MPI_Init(0, 0), MPIX_State_protect("old", &old, 1, MPI_LONG);
  for (int i = 0; i < 4; i++) {
    sprintf(name, "sum%d", i), MPIX_Win_open(name, 8, 8, MPI_INFO_NULL, &win);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win),
        MPI_Fetch_and_op(&hundred, &old, MPI_LONG, 0, 0, MPI_SUM, win), MPI_Win_unlock(0, win);
    MPI_Win_free(&win);
    if (*argv[1] == 'r' && old != 100) puts(name);
  }
  if (*argv[1] == 'w') {
    MPIX_State_save(MPI_COMM_WORLD, "state", 0), fclose(fopen("ready", "w"));
    for (int step = 1;; step++) MPIX_State_offer(MPI_COMM_WORLD, "state", step), usleep(100000);
  }
  MPI_Finalize();
}
