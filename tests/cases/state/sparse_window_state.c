/* The protected array is window memory of 1 GiB, of which 4 MiB is in use. With "control" it comes
 * from calloc. */
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static long resident_mib(void) {
  long size, pages = 0;
  FILE* file = fopen("/proc/self/statm", "r");
  fscanf(file, "%ld %ld", &size, &pages), fclose(file);
  return pages >> 8;
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long bytes = 1L << 30;
  char* array;
  MPI_Win win;
  if (argc > 1)
    array = calloc(bytes, 1);
  else
    MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &array, &win);
  memset(array, 7, 4 << 20);
  MPIX_State_protect("particles", array, bytes, MPI_BYTE);
  long before = resident_mib();
  MPIX_State_save(MPI_COMM_WORLD, "drift", 1);
  printf("%ld %ld\n", before, resident_mib());
  MPI_Finalize();
}
