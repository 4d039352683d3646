// A rank frees a window while it is cut off, which succeeds. After the cut heals, a peer locks that
// window. The live rank must not count as failed: every call finds it unreachable, for good.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(2000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }

static int read_from(MPI_Win win, long* value) {
  int error = MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  if (error != MPI_SUCCESS) return error;
  MPI_Get(value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
  return MPI_Win_unlock(0, win);
}

int main(int argc, char** argv) {
  int rank, control = argc > 1 && !strcmp(argv[1], "control");
  long *base, value = 0;
  MPI_Win scratch, results;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &scratch);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &results);
  MPI_Win_set_errhandler(scratch, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(results, MPI_ERRORS_RETURN);
  *base = 222;
  MPI_Barrier(MPI_COMM_WORLD);
  usleep(200000);
  if (rank == 0) puts("ready"), fflush(stdout);
  await_file("go");

  if (rank == 0) {
    control ? sleep(7) : MPI_Win_free(&scratch);
    make_file("freed");
    await_file("done");
  } else {
    await_file("healed");
    int others = 0, state = -1;
    for (int i = 0; i < 50; i++) {  // long enough for contact to return, if it could
      others += read_from(scratch, &value) != MPIX_ERR_UNREACHABLE;
      others += read_from(results, &value) != MPIX_ERR_UNREACHABLE;
      usleep(100000);
    }
    others += MPI_Send(&value, 1, MPI_LONG, 0, 0, MPI_COMM_WORLD) != MPIX_ERR_UNREACHABLE;
    MPIX_Comm_rank_state(MPI_COMM_WORLD, 0, &state);
    printf("RESULT name=freed_is_failed ok=%d other_results=%d failed=%d\n",
           others == 0 && state != MPIX_RANK_FAILED, others, state == MPIX_RANK_FAILED);
    fflush(stdout);
    make_file("done");
  }
  return MPI_Finalize();
}
