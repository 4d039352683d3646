// mpiexec -n 8 --machines 2. Each rank of the first machine has many small windows, below many
// private mappings. The last rank dies with a put in rank 0's shared page. A count of that report
// must succeed within 5 s.
//   spanning  A tenth as many windows each span all those mappings, and the count has 1 s. With
//             "control" they stay small
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

enum { kWindows = 1000, kMappings = 30000, kPage = 4096, kCounter = 6, kOrigin = 7 };

int main(int argc, char** argv) {
  static const long one = 1;
  const int both = PROT_READ | PROT_WRITE;
  const int windows = argc > 1 ? kWindows / 10 : kWindows, seconds = argc > 1 ? 1 : 5;
  const MPI_Aint size = strcmp(argv[argc - 1], "spanning") == 0 ? (long)kMappings * kPage : 1;
  int rank, count = 0;
  long seen;
  MPI_Win win, own;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(mmap(NULL, kPage, both, MAP_SHARED | MAP_ANONYMOUS, -1, 0), kPage, 1,
                 MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  char* pages = mmap(NULL, (kMappings + 2L) * kPage, both, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int i = 0; rank < 4 && i < windows; ++i)
    MPI_Win_create(pages + i, size, 1, MPI_INFO_NULL, MPI_COMM_SELF, &own);
  for (long i = 1; rank < 4 && i < kMappings; i += 2) mprotect(pages + i * kPage, kPage, PROT_READ);
  MPIX_Comm_agree(MPI_COMM_WORLD, &(int){1});
  if (rank == kOrigin) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Get(&seen, 1, MPI_LONG, 0, sizeof one, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  } else if (rank == kCounter) {
    MPI_Recv(NULL, 0, MPI_INT, kOrigin, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    const double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    const int error = MPIX_Win_reclaim_count(win, 0, &count);
    const double took = MPI_Wtime() - began;
    MPI_Win_unlock(0, win);
    printf("RESULT name=many_mappings ok=%d error=%d took=%.3fs\n",
           error == MPI_SUCCESS && count == 1 && took < seconds, error, took);
  }
  MPI_Win_free(&win);
  return MPI_Finalize();
}
