// Rank 0 is killed after it has opened a file, and before rank 1 has. That must be reported as a
// failure, and not as another file. "control": it dies before the call.
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int victim;

static char state_of_victim(void) {
  char path[32], state = 'Z';
  sprintf(path, "/proc/%d/stat", victim);
  FILE* file = fopen(path, "r");
  if (file) fscanf(file, "%*d %*s %c", &state), fclose(file);
  return state;
}

static void resume_engine(int number) { kill(getppid(), SIGCONT); }

// The library's own open() comes here. Rank 0 is struck once it waits for this rank.
int open(const char* path, int flags, ...) {
  if (victim && strstr(path, "results")) {
    while (state_of_victim() != 'S') usleep(1000);
    kill(getppid(), SIGSTOP);  // so that the lock's end is seen before the news of the death
    signal(SIGALRM, resume_engine);
    ualarm(300000, 0);
    kill(victim, SIGKILL);
    while (!strchr("ZX", state_of_victim())) continue;
    victim = 0;
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
}

int main(int argc, char** argv) {
  int rank, first = getpid(), error;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&first, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (argc > 1 && rank == 0) raise(SIGKILL);
  if (argc == 1 && rank == 1) victim = first;
  const int mode = MPI_MODE_CREATE | MPI_MODE_WRONLY;
  MPI_Error_class(MPI_File_open(MPI_COMM_WORLD, "results", mode, MPI_INFO_NULL, &file), &error);
  const int was_in_time = argc > 1 || access("results", F_OK) == 0;
  printf("RESULT name=death_in_open ok=%d class=%d\n", was_in_time && error == MPIX_ERR_PROC_FAILED,
         error);
  return MPI_Finalize();
}
