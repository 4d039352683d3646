// mpiexec -n 2. Rank 1 dies with two puts, far apart. While that report is open, rank 0 attaches
// and detaches many tiles of shared memory between the two. Its engine must not grow with their
// number. With "control" the report is repaired first.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kTiles = 20000, kMostBytesEach = 50 };

static long bytes_of_engine(void) {
  char line[256];
  long kib = 0;
  snprintf(line, sizeof line, "/proc/%d/status", getppid());
  FILE* status = fopen(line, "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kib);
  fclose(status);
  return kib << 10;
}

int main(int argc, char** argv) {
  static const long one = 1;
  int rank, count = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  long* words = mmap(NULL, sizeof(long[kTiles + 2]), PROT_READ | PROT_WRITE,
                     MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  MPI_Win_attach(win, words, sizeof *words);
  MPI_Win_attach(win, words + kTiles + 1, sizeof *words);
  MPI_Aint first = (MPI_Aint)words;
  MPI_Bcast(&first, 1, MPI_AINT, 0, MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, first, 1, MPI_LONG, win);
    MPI_Put(&one, 1, MPI_LONG, 0, first + (MPI_Aint)sizeof(long[kTiles + 1]), 1, MPI_LONG, win);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  while (((volatile long*)words)[kTiles + 1] != one) usleep(1000);
  MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) != MPI_SUCCESS)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPIX_Win_reclaim_count(win, 0, &count);
  if (strcmp(argv[argc - 1], "control") == 0) MPIX_Win_repaired(win, 0);
  MPI_Win_unlock(0, win);
  const long before = bytes_of_engine();
  for (long* tile = words + 1; tile <= words + kTiles; ++tile)
    MPI_Win_attach(win, tile, sizeof *tile), MPI_Win_detach(win, tile);
  const long each = (bytes_of_engine() - before) / kTiles;
  printf("RESULT name=detached_tiles ok=%d reports=%d bytes_each=%ld\n",
         count == 1 && each <= kMostBytesEach, count, each);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
