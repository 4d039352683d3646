// mpiexec -n 9. Rank 0 reserves a spare for ranks 0 to 3, and dies. Rank 1 gets MPIX_ERR_NO_SPARE,
// and then computes. The spare hears of the death only after that. Rank 4 needs it for ranks 4 to
// 6, and must not wait for rank 1. With "control" rank 1 keeps calling MPI.
#include "spare_stage.h"

enum { kLeader, kSurvivor, kRival = 4, kSpare = 7, kLastSpare };

static int group_of(int member) { return (member >= kRival) + (member >= kSpare); }

// A leader that has missed the spares returns early, which fails the case.
static void drive(MPI_Comm group) {
  MPI_Comm made;
  give_turns((int[]){kSpare, kLastSpare, -1});
  stop(kLastSpare), mark("begin");
  give_turns((int[]){kLeader, kSurvivor, kSpare, -1});
  stop(kSpare);
  const int is_staged = !has_come("returned");
  kill(pids[kLeader], SIGKILL), await("returned");
  kill(pids[kSpare], SIGCONT), kill(pids[kLastSpare], SIGCONT);
  const int error = MPIX_Comm_replace(group, MPI_COMM_WORLD, &made);
  printf("RESULT name=released_spare ok=%d staged=%d error=%d waited=%d\n",
         is_staged && error == MPI_SUCCESS && !has_come("computed"), is_staged, error,
         has_come("computed"));
  mark("replaced");
}

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  MPI_Comm group = begin(group_of), made;
  if (rank == kRival) {
    drive(group);
  } else if (rank <= kSurvivor) {
    await("begin"), accept_turns(1);
    MPIX_Comm_replace(group, MPI_COMM_WORLD, &made);
    mark("returned");
    for (int naps = 5000; !control && naps > 0 && !has_come("replaced"); --naps) usleep(1000);
    if (!control && !has_come("replaced")) mark("computed");
    await("replaced");
  } else if (rank < kSpare) {
    raise(SIGKILL);
  } else {
    accept_turns(rank == kSpare ? 2 : 1);
  }
  return end_as_spare();
}
