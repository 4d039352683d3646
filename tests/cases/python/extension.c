// A compiled part of a Python model, for python_extension.py. It never touches Python.
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

static pthread_mutex_t state = PTHREAD_MUTEX_INITIALIZER;
static atomic_int stepping, asked, exchanged;

void fetch(MPI_Win win, int count) {
  static double cells[1000];
  for (int i = 0; i < count; ++i) MPI_Get(&cells[i], 1, MPI_DOUBLE, 1, i, 1, MPI_DOUBLE, win);
}

void exchange(int count) {
  for (int i = 0, got; i < count; ++i) {
    MPI_Request request;
    MPI_Irecv(&got, 1, MPI_INT, 0, 0, MPI_COMM_SELF, &request);
    MPI_Send(&i, 1, MPI_INT, 0, 0, MPI_COMM_SELF);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    ++exchanged;
  }
}

int count_exchanges(void) { return exchanged; }

void step(void) {
  pthread_mutex_lock(&state);
  stepping = 1;
  while (!asked) usleep(1000);
  exchange(1);
  pthread_mutex_unlock(&state);
}

int is_stepping(void) { return stepping; }

void read_state(void) {
  asked = 1;
  pthread_mutex_lock(&state);
  pthread_mutex_unlock(&state);
}
