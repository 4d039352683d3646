// Run by revoke_series.sh. In each round some ranks make a communicator, an intercommunicator or a
// window, and revoke it, often while others are still making it. The caller or its machine may then
// die, and is respawned. Every member must hear, nobody else may, and nothing may land afterwards.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kSplit, kInter, kWindow, kBusyWindow, kKinds };
enum { kCells = 512, kReused = -7 };

static MPI_Comm all;
static int round_number, rank, size;
static struct { int kind, caller, others_call, dies, crashes, members; } plan;

static void check(int holds, const char* what) {
  if (holds) return;
  printf("RESULT name=revoke_series ok=0 round %d, rank %d: %s\n", round_number, rank, what);
  fflush(stdout);
  MPI_Abort(all, 1);
}

static void give_up(int signal_number) { check(0, "still waiting"); }

static int is_member(int who) { return plan.members >> who % 31 & 1; }

static void draw_plan(int seed, int may_crash) {
  srand(seed * 100003 + round_number);
  plan.kind = rand() % kKinds;
  plan.caller = rand() % size;
  plan.crashes = may_crash;
  plan.dies = rand() % 8 == 0 || may_crash;
  plan.others_call = plan.dies || rand() % 2 ? 0 : rand();
  plan.members = (rand() | 1 << plan.caller % 31) & ~(1 << (plan.caller + 1) % size % 31);
}

static int calls(void) { return rank == plan.caller || (plan.others_call >> rank % 31 & 1); }

static void die_if_due(void) {
  if (!plan.dies) return;
  if (plan.crashes && unlink("may_crash") == 0) kill(getppid(), SIGKILL);
  raise(SIGKILL);
}

static void revoke_communicator(MPI_Comm comm) {
  if (calls()) MPIX_Comm_revoke(comm), die_if_due();
  int error, acknowledged;
  do {
    MPIX_Comm_ack_failed(comm, size, &acknowledged);
    error = MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, comm, MPI_STATUS_IGNORE);
  } while (error == MPIX_ERR_PROC_FAILED);
  check(error == MPIX_ERR_REVOKED, "a receive ended without the revocation");
}

static void write_until_revoked(MPI_Win win, int targets) {
  static const long strip[kCells];
  for (int epoch = 0, error = 0; error != MPIX_ERR_REVOKED; ++epoch) {
    if (calls() && epoch == (plan.kind == kBusyWindow ? 20 : 0)) {
      MPIX_Win_revoke(win), die_if_due();
      return;
    }
    const int target = (rank + epoch) % targets;
    if ((error = MPI_Win_lock(MPI_LOCK_SHARED, target, 0, win))) continue;
    MPI_Accumulate(strip, kCells, MPI_LONG, target, 0, kCells, MPI_LONG, MPI_REPLACE, win);
    error = MPI_Win_unlock(target, win);
  }
}

static void play_round(void) {
  MPI_Comm part = MPI_COMM_NULL, both = MPI_COMM_NULL;
  MPI_Win win = MPI_WIN_NULL;
  volatile long* cells;
  int flag = 1, targets;
  const int next = (plan.caller + 1) % size;
  int error = MPI_Comm_split(all, is_member(rank), rank != plan.caller && rank != next, &part);
  if (!error && plan.kind == kInter) {
    error = MPI_Intercomm_create(part, 0, all, is_member(rank) ? next : plan.caller, 0, &both);
    if (!error) revoke_communicator(both), MPI_Comm_free(&both);
  } else if (!error && is_member(rank) && plan.kind == kSplit) {
    revoke_communicator(part);
  } else if (!error && is_member(rank)) {
    MPI_Comm_size(part, &targets);
    error = MPI_Win_allocate(kCells * sizeof(long), 1, MPI_INFO_NULL, part, &cells, &win);
    if (!error) MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN), write_until_revoked(win, targets);
    for (int i = 0; !error && i < kCells; ++i) cells[i] = kReused;
  }
  if (error) printf("round %d of kind %d: error %d\n", round_number, plan.kind, error);
  check(!error || (plan.dies && error == MPIX_ERR_PROC_FAILED), "a creation failed");
  MPIX_Comm_agree(all, &flag);
  if (win != MPI_WIN_NULL) {
    for (int i = 0; i < kCells; ++i) check(cells[i] == kReused, "a write landed afterwards");
    MPI_Win_free(&win);
  }
  if (part == MPI_COMM_NULL) return;
  MPIX_Comm_is_revoked(part, &flag);
  check(flag == (plan.kind == kSplit && is_member(rank)), "the wrong communicator is revoked");
  MPI_Comm_free(&part);
}

static void respawn(void) {
  MPI_Comm whole;
  int error;
  while ((error = MPIX_Comm_respawn(all, &whole))) {
    check(error == MPIX_ERR_NO_SPARE || error == MPI_ERR_SPAWN, "the respawn failed");
  }
  MPI_Comm_free(&all);
  all = whole;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPIX_Comm_get_respawned(&all);
  if (all == MPI_COMM_NULL) MPI_Comm_dup(MPI_COMM_WORLD, &all);
  MPI_Comm_set_errhandler(all, MPI_ERRORS_RETURN);
  MPI_Comm_rank(all, &rank), MPI_Comm_size(all, &size);
  signal(SIGALRM, give_up);
  puts("started"), fflush(stdout);
  fclose(fopen("ready", "w"));
  while (1) {
    alarm(25);
    int shared[] = {round_number + 1, access("may_crash", F_OK) == 0, access("stop", F_OK) == 0};
    check(!MPI_Allreduce(MPI_IN_PLACE, shared, 3, MPI_INT, MPI_MAX, all), "an unplanned failure");
    round_number = shared[0];
    if (shared[2]) break;
    draw_plan(atoi(argv[1]), shared[1]);
    play_round();
    if (plan.dies) respawn();
  }
  if (rank == 0) printf("RESULT name=revoke_series ok=1 rounds=%d\n", round_number);
  MPI_Comm_free(&all);
  return MPI_Finalize();
}
