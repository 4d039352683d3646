// mpiexec -n 2 --machines 2. Rank 1 puts into rank 0's shared memory, except with `control`. Rank 0
// then attaches private memory, and its engine must not read its mappings each time.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/utsname.h>
#include <unistd.h>

enum { kBlocks = 2000, kBytes = 10000, kLeastSurveyBytes = 1000 };

static long bytes_read_by_engine(void) {
  char path[40];
  long bytes;
  snprintf(path, sizeof path, "/proc/%d/io", getppid());
  FILE* file = fopen(path, "r");
  if (!file || fscanf(file, "rchar: %ld", &bytes) != 1) MPI_Abort(MPI_COMM_WORLD, 2);
  fclose(file);
  return bytes;
}

static int kernel_describes_one_mapping(void) {
  struct utsname system;
  int major = 0, minor = 0;
  uname(&system);
  sscanf(system.release, "%d.%d", &major, &minor);
  return major > 6 || (major == 6 && minor >= 11);
}

static void attach_blocks(MPI_Win win) {
  void* blocks[kBlocks];
  for (int i = 0; i < kBlocks; ++i) {
    if (i % 2 == 0 && kernel_describes_one_mapping()) {
      blocks[i] = malloc(kBytes);
    } else {
      MPI_Alloc_mem(kBytes, MPI_INFO_NULL, &blocks[i]);
    }
  }
  const long before = bytes_read_by_engine();
  for (int i = 0; i < kBlocks; ++i) MPI_Win_attach(win, blocks[i], kBytes);
  const long each = (bytes_read_by_engine() - before) / kBlocks;
  printf("RESULT name=private_attach ok=%d read_for_each=%ld\n", each < kLeastSurveyBytes, each);
}

int main(int argc, char** argv) {
  int rank, *segment;
  MPI_Win shared, over_shared, dynamic;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, &dynamic);
  MPI_Win_allocate_shared(sizeof rank, 1, MPI_INFO_NULL, MPI_COMM_SELF, &segment, &shared);
  MPI_Win_create(segment, sizeof rank, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &over_shared);
  if (rank == 1 && argc == 1) {
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, over_shared);
    MPI_Put(&rank, 1, MPI_INT, 0, 0, 1, MPI_INT, over_shared);
    MPI_Win_unlock(0, over_shared);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) attach_blocks(dynamic);
  MPI_Finalize();
}
