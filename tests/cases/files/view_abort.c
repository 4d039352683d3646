// MPI_File_set_view with a large irregular filetype, under an address limit. It must return, with
// success or MPI_ERR_NO_MEM, so that the program can write another way. control: no limit.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
int main(int argc, char** argv) {
  enum { kBlocks = 1 << 19 };
  int* places = malloc(kBlocks * sizeof(int));
  long pages;
  MPI_File file;
  MPI_Datatype type;
  MPI_Init(&argc, &argv);
  MPI_File_open(MPI_COMM_WORLD, "view", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  for (int i = 0; i < kBlocks; ++i) places[i] = i * 9 + i * 7LL * i % 5;
  MPI_Type_create_indexed_block(kBlocks, 1, places, MPI_INT, &type);
  MPI_Type_commit(&type);
  fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages);
  struct rlimit limit = {pages * 4096 + (1 << 20), RLIM_INFINITY};
  if (argc < 2) setrlimit(RLIMIT_AS, &limit);
  const int error = MPI_File_set_view(file, 0, MPI_INT, type, "native", MPI_INFO_NULL);
  MPI_File_close(&file);
  printf("RESULT name=view_abort ok=%d error=%d\n", !error || error == MPI_ERR_NO_MEM, error);
  MPI_Finalize();
}
