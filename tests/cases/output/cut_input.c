/* For cut_input.sh: rank 0 reads the numbers on its input, a block for each step, and writes their
 * count to the file "answer". */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me;
  long value, count = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  while (me == 0 && scanf("%ld", &value) == 1) {
    if (++count == 10000) fclose(fopen("running", "w"));
    if (count % 10000 == 0) usleep(100000);
  }
  if (me == 0) {
    FILE* answer = fopen("answer", "w");
    if (ferror(stdin))
      fputs("error\n", answer);
    else
      fprintf(answer, "%ld numbers\n", count);
    fclose(answer);
  }
  MPI_Finalize();
  return 0;
}
