/* MPI_TAG_UB, read once in main, must read the same in an exit handler that runs before
 * MPI_Finalize. mpiexec -n 1. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int first;
static void* volatile kept[16];
static int tag_bound(void) {
  int *bound, found;
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &bound, &found);
  return found ? *bound : -1;
}
static void crashed(int number) {
  static const char line[] = "RESULT name=exit_attribute ok=0 why=crash_or_hang\n";
  _exit(write(1, line, sizeof line - 1) < 0 ? number : 1);
}
static void shut_down(void) {
  for (int i = 0; i < 16; i++) kept[i] = memset(malloc(40), 1, 40); /* any use of the heap */
  int last = tag_bound();
  MPI_Finalize();
  printf("RESULT name=exit_attribute ok=%d first=%d last=%d\n", first == last, first, last);
  fflush(stdout);
  if (first != last) _exit(1);
}
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  signal(SIGSEGV, crashed), signal(SIGALRM, crashed), alarm(20);
  atexit(shut_down);
  first = tag_bound();
  return 0;
}
