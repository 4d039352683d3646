// Rank 2 is paused for 7 s inside an atomic write. Ranks 0 and 1 have opened the file without it,
// and write there by MPI_File_iwrite_at_all, which must end after about 3 s. With "control" they
// use the blocking call.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

#include "stop_in_write.h"

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, ok = 1, record[2] = {0};
  MPI_Comm team;
  MPI_File file;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 2, 0, &team);
  MPI_File_open(team, "records", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC,
                 &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGCONT}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {7, 0}}, 0);
    stop_in_next_write = 1;
    MPI_File_write_at(file, 0, record, 2, MPI_INT, MPI_STATUS_IGNORE);
  } else {
    usleep(200000 + 100000 * rank);  // so rank 0's call goes on when rank 1's message comes
    const double start = MPI_Wtime();
    int error = control
                    ? MPI_File_write_at_all(file, 4L * rank, record, 1, MPI_INT, MPI_STATUS_IGNORE)
                    : MPI_File_iwrite_at_all(file, 4L * rank, record, 1, MPI_INT, &request);
    if (!control && !error) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    const double waited = MPI_Wtime() - start;
    ok = waited < 6;
    printf("RESULT name=nonblocking_file_lock ok=%d waited=%.1f error=%d\n", ok, waited, error);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return !ok;
}
