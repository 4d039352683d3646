// A model that packs its result with system(), and ignores the status. usage: member_child
// before|after (MPI_Finalize)
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  long v = 0;
  MPI_Count step;
  MPIX_State_protect("v", &v, 1, MPI_LONG);
  MPIX_State_restore(MPI_COMM_WORLD, "tide", &step);
  for (step = step < 0 ? 0 : step; step < 5;) MPIX_State_offer(MPI_COMM_WORLD, "tide", ++step);
  if (argv[1][0] == 'a') MPI_Finalize();
  system(
      "exec python3 -S -c \"import time; open('$TOP/packing', 'w'); time.sleep(3); "
      "open('$TOP/packed', 'w')\"");  // one process, like gzip
  if (argv[1][0] != 'a') MPI_Finalize();
}
