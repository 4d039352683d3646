// mpiexec -n 11. Ranks 0 to 2 and ranks 3 to 5 each hold a spare, since a member of each is stopped
// in MPIX_Comm_replace. Rank 6 hears that both are held. The first group then dies. Rank 6 must
// take its spare, and not wait for the second group. With "control" it asks only after that death.
#include "spare_stage.h"

enum { kAsker = 6, kDriver = 8, kSpare, kLastSpare, kCallers = 5 };

static int group_of(int member) { return member < kDriver ? member / 3 : 3; }

// If a group has no spare, rank 6 returns early, which fails the case.
static void let_call(int who) {
  mark(name_of("go", who)), give_turns((int[]){who, kSpare, kLastSpare, -1});
}

static void drive(int control) {
  let_call(1), let_call(4);
  kill(pids[1], SIGSTOP), stop(4);
  let_call(0), let_call(3);
  if (!control) let_call(kAsker);
  const int is_staged = !has_come("returned");
  kill(pids[0], SIGKILL), kill(pids[1], SIGKILL);
  if (control) sleep(2), let_call(kAsker);
  for (int naps = 5000; naps > 0 && !has_come("returned"); --naps) usleep(1000);
  printf("RESULT name=stale_held ok=%d staged=%d\n", is_staged && has_come("replaced"), is_staged);
  kill(pids[4], SIGCONT);
}

int main(int argc, char** argv) {
  MPI_Comm group = begin(group_of), made;
  if (rank == 2 || rank == 5 || rank == 7) raise(SIGKILL);
  if (rank <= kAsker) {
    await(name_of("go", rank)), accept_turns(1);
    const int error = MPIX_Comm_replace(group, MPI_COMM_WORLD, &made);
    if (rank == kAsker && error == MPI_SUCCESS) mark("replaced");
    if (rank == kAsker) mark("returned");
  } else if (rank == kDriver) {
    drive(strcmp(argv[argc - 1], "control") == 0);
  } else {
    accept_turns(kCallers);
  }
  return end_as_spare();
}
