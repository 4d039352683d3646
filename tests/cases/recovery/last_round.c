// mpiexec -n 11. A rank dies in the last round of a call, from which others have returned, and they
// make no MPI call until everybody has. In the tree of ranks 0 to 9, rank 9 hears through rank 8.
//   replace  rank 8 dies in MPIX_Comm_replace
//   closing  it dies in MPIX_Comm_spare, as the pool closes
// Rank 10 lets ranks 0 and 8 run by turns until rank 0 has returned. If rank 9 has then returned
// too, it has missed the moment, and all make the call again.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { kRoot = 0, kParent = 8, kChild = 9, kMembers = 10, kDriver = 10, kRanks };

static int pids[kRanks], trial;

static const char* name_of(const char* what, int who) {
  static char name[64];
  snprintf(name, sizeof name, "%s-%d-%d", what, trial, who);
  return name;
}
static void mark(const char* what, int who) { fclose(fopen(name_of(what, who), "w")); }
static int comes(const char* what, int who, int naps) {
  while (access(name_of(what, who), F_OK) != 0 && naps-- != 0) usleep(1000);
  return access(name_of(what, who), F_OK) == 0;
}

static void stop(int who) {
  char name[32], state = 0;
  snprintf(name, sizeof name, "/proc/%d/stat", pids[who]);
  for (kill(pids[who], SIGSTOP); state != 'T'; usleep(100)) {
    FILE* file = fopen(name, "r");
    if (fscanf(file, "%*d %*s %c", &state) != 1) state = 0;
    fclose(file);
  }
}

// Returns whether it has struck.
static int drive(void) {
  stop(kParent), mark("begin", kDriver);
  while (!comes("returned", kRoot, 50)) {
    stop(kRoot), kill(pids[kParent], SIGCONT), usleep(50000);
    stop(kParent), kill(pids[kRoot], SIGCONT);
  }
  const int strikes = !comes("returned", kChild, 100);
  kill(pids[kParent], strikes ? SIGKILL : SIGCONT);
  if (strikes) {
    printf("RESULT name=last_round ok=%d trial=%d\n", comes("returned", kChild, 20000), trial);
    mark("struck", kDriver);
  }
  mark("end", kDriver);
  return strikes;
}

static int take_part(int rank, MPI_Comm members, int closes) {
  MPI_Comm made;
  comes("begin", kDriver, -1);
  const int error =
      closes ? MPIX_Comm_spare(members, &made) : MPIX_Comm_replace(members, members, &made);
  if (error || closes != (made == MPI_COMM_NULL)) printf("RESULT ok=0 error=%d\n", error);
  mark("returned", rank);
  comes("end", kDriver, -1);
  return comes("struck", kDriver, 0);
}

int main(int argc, char** argv) {
  int rank, pid = getpid();
  MPI_Comm members;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Comm_split(MPI_COMM_WORLD, rank < kMembers, rank, &members);
  mark("ready", rank);
  for (int each = 0; rank == kDriver && each < kMembers; ++each) comes("ready", each, -1);
  while (rank == kDriver && !drive()) ++trial;
  while (rank < kMembers && !take_part(rank, members, !strcmp(argv[1], "closing"))) ++trial;
  MPIX_Comm_failure_ack(MPI_COMM_WORLD);
  return MPI_Finalize();
}
