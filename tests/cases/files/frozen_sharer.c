// mpiexec -n 3 --machines 3. Rank 1 holds a shared lock on rank 2, and its whole machine is frozen.
// The lock passes to rank 0, which writes a record. Rank 2's machine then crashes, and rank 1 wakes
// and writes. That write must be refused. With "control" rank 2 lives.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, machine = getpgrp(), *base, found = -1, reports;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&machine, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_SELF, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, win), MPI_Win_flush(2, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 1) MPI_Send(0, 0, MPI_INT, 1, 1, MPI_COMM_WORLD);
  for (int others = 0; rank == 1 && others < 2; ++others)  // or its freeze holds up the barrier
    MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
    MPIX_Win_reclaim_count(win, 2, &reports);
    MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(2, win);
    MPI_Send(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
    MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    kill(-machine, SIGCONT);
    MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, 0, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
    printf("RESULT name=frozen_sharer ok=%d record_of_rank=%d\n", found == 0, found);
  } else if (rank == 1) {
    kill(0, SIGSTOP);
    MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(2, win);
    MPI_Send(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!control) kill(0, SIGKILL);
    MPI_Send(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return rank == 0 && found != 0;
}
