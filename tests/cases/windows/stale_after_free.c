// A program locks one unrelated page in memory while a window lives, and frees the window. Its
// array is then ordinary memory again, so MADV_DONTNEED must give zeros, as allocators such as
// jemalloc assume in calloc. With "control" no page is locked.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
int main(int c, char** v) {
  static char secret[64];
  size_t n = 1 << 20, stale = 0;
  MPI_Win win;
  MPI_Init(&c, &v);
  char* array = mmap(0, n, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(array, 7, n);
  MPI_Win_create(array, n, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  if (!(c > 1 && !strcmp(v[1], "control")) && mlock(secret, sizeof secret))
    return perror("mlock"), 2;
  MPI_Win_free(&win);
  if (madvise(array, n, MADV_DONTNEED)) return perror("madvise"), 2;
  for (size_t i = 0; i < n; i++) stale += array[i] != 0;
  printf("RESULT name=stale_after_free ok=%d stale_bytes=%zu\n", !stale, stale);
  MPI_Finalize();
  return stale != 0;
}
