// mpiexec -n 9. Rank 0 reserves a spare for ranks 0 to 3, and dies. Rank 1 gets MPIX_ERR_NO_SPARE,
// and then computes. The spare hears of the death only after that. Rank 4 needs it for ranks 4 to
// 6, and must not wait for rank 1. With "control" rank 1 keeps calling MPI.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kLeader, kSurvivor, kRival = 4, kSpare = 7, kLastSpare, kRanks };

static int pids[kRanks];

static void mark(const char* name) { fclose(fopen(name, "w")); }
static int has_come(const char* name) { return access(name, F_OK) == 0; }
static void await(const char* name, int calls_mpi) {
  for (; !has_come(name); usleep(1000))
    if (calls_mpi) MPI_Iprobe(0, 0, MPI_COMM_SELF, &(int){0}, MPI_STATUS_IGNORE);
}

static void await_rank(int rank, int wanted) {
  for (int state = -1; state != wanted; usleep(1000))
    MPIX_Comm_rank_state(MPI_COMM_WORLD, rank, &state);
}

static void stop(int rank) { kill(pids[rank], SIGSTOP), await_rank(rank, MPIX_RANK_PAUSED); }

// Nothing shows that a spare counts as waiting, or that it is reserved. A leader that has missed
// the spares returns early, which fails the case.
static void drive(MPI_Comm group) {
  MPI_Comm made;
  sleep(2);
  stop(kLastSpare), mark("begin");
  await("0", 1), await("1", 1), sleep(2);
  stop(kSpare);
  const int is_staged = !has_come("returned");
  kill(pids[kLeader], SIGKILL), await("returned", 1);
  kill(pids[kSpare], SIGCONT), kill(pids[kLastSpare], SIGCONT);
  const int error = MPIX_Comm_replace(group, MPI_COMM_WORLD, &made);
  printf("RESULT name=released_spare ok=%d staged=%d error=%d waited=%d\n",
         is_staged && error == MPI_SUCCESS && !has_come("computed"), is_staged, error,
         has_come("computed"));
  mark("replaced");
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, pid = getpid(), all = 1;
  MPI_Comm group, made;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, (rank >= kRival) + (rank >= kSpare), rank, &group);
  MPIX_Comm_agree(MPI_COMM_WORLD, &all);
  if (rank == kRival) {
    drive(group);
  } else if (rank <= kSurvivor) {
    await("begin", 1), mark(rank == kLeader ? "0" : "1");
    MPIX_Comm_replace(group, MPI_COMM_WORLD, &made);
    mark("returned");
    for (int naps = 5000; !control && naps > 0 && !has_come("replaced"); --naps) usleep(1000);
    if (!control && !has_come("replaced")) mark("computed");
    await("replaced", 1);
  } else if (rank < kSpare) {
    raise(SIGKILL);
  }
  do MPIX_Comm_spare(MPI_COMM_WORLD, &made);
  while (made != MPI_COMM_NULL);
  return MPI_Finalize();
}
