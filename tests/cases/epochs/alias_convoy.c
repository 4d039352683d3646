// Each rank exposes its machine's shared array. One rank of the last machine puts a word to each
// rank of the first, without rest. A rank of the first machine dies with the lock of a window over
// a second array, to which no far rank writes. Its neighbour must have that lock within 5 s.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int exists(const char* name) { return access(name, F_OK) == 0; }
static void await_file(const char* name) {
  while (!exists(name)) usleep(20000);
}
static void make_file(const char* name) { fclose(fopen(name, "w")); }

static MPI_Win over_shared_array(MPI_Comm machine) {
  MPI_Win shared, win;
  long* base;
  MPI_Win_allocate_shared(4096, 8, MPI_INFO_NULL, machine, &base, &shared);
  MPI_Win_shared_query(shared, 0, &(MPI_Aint){0}, &(int){0}, &base);
  MPI_Win_create(base, 4096, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  return win;
}

int main(int argc, char** argv) {
  int rank, size, near;
  const long one = 1;
  MPI_Comm machine;
  MPI_Init(&argc, &argv);
  setlinebuf(stdout);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  MPI_Comm_size(machine, &near);
  const MPI_Win field = over_shared_array(machine), queue = over_shared_array(machine);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) {
    MPI_Win_lock_all(0, field);
    for (int round = 0; !exists("done"); ++round, usleep(10000)) {
      const double began = MPI_Wtime();
      for (int target = 0; target < near; ++target)
        MPI_Put(&one, 1, MPI_LONG, target, target, 1, MPI_LONG, field);
      const int error = MPI_Win_flush_all(field);
      if (error || MPI_Wtime() - began > 1)
        printf("far flush: error=%d seconds=%.1f\n", error, MPI_Wtime() - began);
      if (round == 0) puts("ready");
    }
  } else if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, queue);
    MPI_Win_flush(0, queue);
    make_file("held");
    await_file("go");
    raise(SIGKILL);
  } else if (rank == 2) {
    await_file("held"), await_file("go");
    const double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, queue);
    MPI_Win_flush(0, queue);
    const double took = MPI_Wtime() - began;
    printf("RESULT name=alias_convoy ok=%d seconds=%.2f\n", took < 5, took);
    make_file("done");
  }
  pause();
}
