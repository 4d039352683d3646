// The only holder of a 64 MiB shared window is killed and respawned, eight times. Its memory must
// be given back each time. mpiexec -n 2. With "control" the window is from MPI_Win_allocate. It
// reads the size of the machine's shared memory from its descriptor.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static long shared_mib(void) {
  for (int fd = 0; fd < 4096; fd++) {
    char path[64], name[64] = "";
    struct stat about;
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    if (readlink(path, name, sizeof name - 1) > 0 && strstr(name, "memfd:tidelock ") &&
        !fstat(fd, &about))
      return about.st_blocks / 2048;
  }
  return -1;
}

int main(int argc, char** argv) {
  int control = argc > 1 && !strcmp(argv[1], "control"), rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm;
  MPIX_Comm_get_respawned(&comm);
  if (comm == MPI_COMM_NULL) comm = MPI_COMM_WORLD;
  MPI_Comm_rank(comm, &rank);
  long before = shared_mib();
  for (int round = 0;; round++) {
    MPI_Bcast(&round, 1, MPI_INT, 0, comm);
    if (round == 8) break;
    if (rank == 1) {
      char* base;
      MPI_Win win;
      (control ? MPI_Win_allocate : MPI_Win_allocate_shared)(64 << 20, 1, MPI_INFO_NULL,
                                                             MPI_COMM_SELF, &base, &win);
      memset(base, 1, 64 << 20);
      raise(SIGKILL);
    }
    MPI_Comm old = comm;
    if (MPIX_Comm_respawn(old, &comm)) MPI_Abort(MPI_COMM_WORLD, 2);
  }
  sleep(3);
  long kept = shared_mib() - before;
  if (rank == 0)
    printf("RESULT name=orphan_shared_window ok=%d kept_mib=%ld\n", before >= 0 && kept < 64, kept);
  MPI_Finalize();
}
