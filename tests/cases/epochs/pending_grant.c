// Rank 0 holds a lock for a while, and rank 1 asks for it. Whatever MPI call rank 1 makes next must
// wait for the grant. "thread": a send by another thread, under MPI_THREAD_SERIALIZED. "detach":
// MPI_Win_detach, though the holder still writes to that memory.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void* tell_holder(void* unused) {
  MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  return NULL;
}

int main(int argc, char** argv) {
  static int cell, one = 1;
  int rank, provided, early = 0, ok = 1;
  MPI_Aint place;
  MPI_Win win;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_attach(win, &cell, sizeof cell), MPI_Get_address(&cell, &place);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Bcast(&place, 1, MPI_AINT, 1, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    usleep(300000);
    MPI_Iprobe(1, 0, MPI_COMM_WORLD, &early, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win);
    MPI_Put(&one, 1, MPI_INT, 1, place, 1, MPI_INT, win);
    const int error = MPI_Win_unlock(1, win);
    MPI_Win_unlock(0, win);
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    ok = !early && error == MPI_SUCCESS;
    printf("RESULT name=pending_grant ok=%d early=%d error=%d\n", ok, early, error);
  } else {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    if (!strcmp(argv[1], "detach"))
      MPI_Win_detach(win, &cell), tell_holder(NULL);
    else
      pthread_create(&thread, NULL, tell_holder, NULL), pthread_join(thread, NULL);
    MPI_Win_unlock(0, win);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
