// Under `ulimit -f 1048576`, in blocks of 512 or 1,024 bytes, one shared window of a fifth of the
// limit exists at a time, and each has another rank 0. With "control" all have the same.
// With "outside" each is of two ranks that have had none before.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
int main(int c, char** v) {
  int rank, size, made = 0, control = c > 1 && !strcmp(v[1], "control");
  const int outside = c > 1 && !strcmp(v[1], "outside");
  struct rlimit limit;
  MPI_Init(&c, &v);
  getrlimit(RLIMIT_FSIZE, &limit);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (; made < 8; made++) {
    MPI_Comm comm;
    MPI_Win win;
    void* base;
    const int idle = outside && rank / 2 != made;
    const MPI_Aint bytes = idle ? 0 : limit.rlim_cur / 5 / (outside ? 2 : size);
    MPI_Comm_split(MPI_COMM_WORLD, idle, control ? rank : (rank + made) % size, &comm);
    int error = idle ? 0 : MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, comm, &base, &win);
    if (!idle && !error) MPI_Win_free(&win);
    if (outside) MPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    if (error) break;
    MPI_Comm_free(&comm);
  }
  if (rank == 0) printf("RESULT name=file_limit_leaders ok=%d made=%d\n", made == 8, made);
  MPI_Finalize();
  return made != 8;
}
