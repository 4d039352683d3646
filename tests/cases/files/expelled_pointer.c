// A rank that has been told of its machine's expulsion still takes a record with
// MPI_File_read_shared. That moves the shared pointer, so the survivors never see the record.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1 && !strcmp(argv[1], "control");
  int me, machine = getpgrp(), tasks[] = {1, 2, 3}, task = 0, ok = 1;
  char name[64];
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Bcast(&machine, 1, MPI_INT, 2, MPI_COMM_WORLD);
  sprintf(name, "expelled_pointer.%d", machine);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, name,
                    MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL,
                    &file))
    return 2;
  MPI_File_write_at_all(file, 0, tasks, me == 0 ? 3 : 0, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_sync(file);
  if (me == 2) {
    kill(0, SIGSTOP);
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);  // fails once it is told
    if (!control) MPI_File_read_shared(file, &task, 1, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);  // fails once rank 2 is expelled
  }
  if (me == 0) {
    kill(-machine, SIGCONT);
    sleep(3);
    MPI_File_read_shared(file, &task, 1, MPI_INT, MPI_STATUS_IGNORE);
    printf("RESULT name=expelled_pointer ok=%d first_task=%d\n", ok = task == 1, task);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
