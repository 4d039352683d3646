// A datatype that picks two long stretches from an array of records should cost its description,
// not its records. The data is never touched. Run: mpiexec -n 1 type_blowup [RECORDS=5000000]
#include <mpi.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>

struct particle {
  int id;
  double position[3];
};

static long peak_mib(void) {
  char line[256];
  long kib = 0;
  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "VmHWM: %ld", &kib);
  fclose(status);
  return kib >> 10;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int n = argc > 1 ? atoi(argv[1]) : 5000000;
  MPI_Datatype record, picked;
  MPI_Type_create_struct(2, (int[]){1, 3}, (MPI_Aint[]){0, offsetof(struct particle, position)},
                         (MPI_Datatype[]){MPI_INT, MPI_DOUBLE}, &record);
  const long before = peak_mib();
  const double start = MPI_Wtime();
  MPI_Type_indexed(2, (int[]){n, n}, (int[]){0, n + 7}, record, &picked);
  MPI_Type_commit(&picked);
  const double ms = (MPI_Wtime() - start) * 1e3;
  const long grew = peak_mib() - before;
  printf("RESULT name=type_blowup ok=%d grew_mib=%ld ms=%.2f data_mib=%ld\n", grew < 16, grew, ms,
         64L * n >> 20);
  MPI_Type_free(&picked);
  MPI_Type_free(&record);
  MPI_Finalize();
  return grew >= 16;
}
