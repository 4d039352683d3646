// A member that notes its start, and runs until the file go-MEMBER or go exists in the folder
// argv[1].
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  char own[500], all[500];
  MPI_Init(&argc, &argv);
  puts("began"), fflush(stdout);
  sprintf(own, "%s/go-%s", argv[1], getenv("TIDELOCK_MEMBER")), sprintf(all, "%s/go", argv[1]);
  while (access(own, F_OK) && access(all, F_OK)) usleep(20000);
  return MPI_Finalize();
}
