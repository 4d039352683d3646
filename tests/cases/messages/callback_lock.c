// With MPI_THREAD_MULTIPLE, a callback (an attribute's, or with "operator" a reduction's) needs a
// mutex that another thread holds round MPI_Comm_rank, as Python's interpreter lock is held in
// mpi4py. Both threads must finish.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static pthread_mutex_t interpreter = PTHREAD_MUTEX_INITIALIZER;
static atomic_int finished;
static int control;

static void interpret(void) {
  if (control) return;
  pthread_mutex_lock(&interpreter);
  pthread_mutex_unlock(&interpreter);
}

static void keep(void* in, void* inout, int* count, MPI_Datatype* type) { interpret(); }
static int on_delete(MPI_Comm comm, int key, void* value, void* state) {
  return interpret(), MPI_SUCCESS;
}

static void* ask_rank(void* unused) {
  for (int rank; !finished; usleep(100)) {
    pthread_mutex_lock(&interpreter);
    usleep(100);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_mutex_unlock(&interpreter);
  }
  return NULL;
}

static void too_long(int signal_number) {
  static const char line[] = "RESULT name=callback_lock ok=0 the threads are stuck after 15 s\n";
  write(1, line, sizeof line - 1);
  _exit(1);
}

int main(int argc, char** argv) {
  const int by_operator = argc > 1 && strcmp(argv[1], "operator") == 0;
  int provided, rank, key, value = 1;
  pthread_t other;
  MPI_Comm comm;
  MPI_Op op;
  control = argc > 1 && strcmp(argv[1], "control") == 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Op_create(keep, 1, &op);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, &key, NULL);
  signal(SIGALRM, too_long);
  alarm(15);
  pthread_create(&other, NULL, ask_rank, NULL);
  for (int i = 0; i < 2000; ++i) {
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    if (by_operator)
      MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, op, comm);
    else
      MPI_Comm_set_attr(comm, key, NULL);
    MPI_Comm_free(&comm);
  }
  finished = 1;
  pthread_join(other, NULL);
  if (rank == 0) printf("RESULT name=callback_lock ok=1\n");
  MPI_Finalize();
}
