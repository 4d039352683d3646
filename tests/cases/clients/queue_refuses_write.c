// An output thread makes nonblocking collective writes while the main thread works through a queue.
// The program has no window.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static int rank, writes, refused, class;
static atomic_int is_over;
static MPI_Comm writers;
static MPI_File file;

static void* write_output(void* unused) {
  static int field[1000];
  for (int stop = 0; !stop; usleep(1000)) {
    MPI_Request request;
    int code = MPI_File_iwrite_at_all(file, rank * sizeof field, field, 1000, MPI_INT, &request);
    if (code == MPI_SUCCESS) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (code != MPI_SUCCESS) ++refused, MPI_Error_class(code, &class);
    ++writes;
    stop = is_over;
    MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MIN, writers);
  }
  return NULL;
}

int main(int argc, char** argv) {
  int provided, is_control = argc > 1;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &writers);
  MPI_File_open(writers, "output", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  pthread_t thread;
  pthread_create(&thread, NULL, write_output, NULL);
  if (is_control) {
    for (int task = 0; task < 400; ++task) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
  } else {
    for (MPI_Count task;
         MPIX_Queue_take(MPI_COMM_WORLD, "tasks", 400, 8, &task), task != MPIX_TASK_NONE;) {
      usleep(10000);
      if (task >= 0) MPIX_Queue_done(MPI_COMM_WORLD, "tasks", task, &task);
    }
  }
  is_over = 1;
  pthread_join(thread, NULL);
  if (rank == 0) printf("writes=%d refused=%d class=%d\n", writes, refused, class);
  MPI_File_close(&file);
  MPI_Finalize();
}
