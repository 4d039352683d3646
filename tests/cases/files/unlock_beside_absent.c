// mpiexec -n 3. Under a lock each, ranks 0 and 1 begin a nonblocking collective write of
// interleaved bytes. Rank 1 then makes no MPI call for up to 5 s. Rank 0's call and unlock must not
// wait.
//   atomic  the same in atomic mode
//   paused  rank 0 stops in its write, and its lock passes to rank 2, whose write must stay
#include <fcntl.h>
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

static int writer, pauses;
static MPI_Win win;

static void mark(const char* name) { fclose(fopen(name, "w")); }
static int comes(const char* name, int naps) {
  while (access(name, F_OK) != 0 && naps-- != 0) usleep(10000);
  return access(name, F_OK) == 0;
}
static void wake(int unused) { kill(writer, SIGCONT); }

static int write_part(int rank, MPI_File file) {
  int ok = 1;
  MPI_Request request;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2 - rank, 0, win);
  if (rank == 0) comes("absent", -1), stop_in_next_write = pauses;
  MPI_File_iwrite_all(file, rank == 0 ? "000" : "111", 3, MPI_CHAR, &request);
  if (rank == 1) mark("absent"), ok = pauses ? comes("passed", -1) : comes("unlocked", 500);
  MPI_Win_unlock(2 - rank, win), mark("unlocked");
  return (MPI_Wait(&request, MPI_STATUS_IGNORE) == MPI_SUCCESS || pauses) && ok;
}

static int take_over(MPI_File file) {
  while (!is_stopped(writer)) usleep(1000);
  while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win)) {  // the first may only tell of a report
  }
  mark("passed");
  signal(SIGALRM, wake), alarm(1);  // a write that is ordered waits for the sleeper
  int error;
  do {
    error = MPI_File_write_at(file, 2, "2", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  } while (error == MPIX_ERR_UNREACHABLE);
  wake(0);
  MPI_Win_unlock(2, win);
  return error == MPI_SUCCESS;
}

int main(int argc, char** argv) {
  int rank, *base;
  char found[7] = {0};
  MPI_Comm pair;
  MPI_Datatype cell;
  MPI_File file;
  writer = getpid(), pauses = strcmp(argv[argc - 1], "paused") == 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&writer, 1, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(pair, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, strcmp(argv[argc - 1], "atomic") == 0);
  MPI_Type_create_resized(MPI_CHAR, 0, 2, &cell), MPI_Type_commit(&cell);
  if (rank < 2) MPI_File_set_view(file, rank, MPI_CHAR, cell, "native", MPI_INFO_NULL);
  int ok = rank < 2 ? write_part(rank, file) : !pauses || take_over(file);
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  ok &= read(open("record", O_RDONLY), found, 6) > 2;
  ok &= pauses ? found[2] == '2' : strcmp(found, "010101") == 0;
  printf("RESULT name=unlock_beside_absent ok=%d found=%s\n", ok, found);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
