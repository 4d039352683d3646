// What recovery and spares cost a rank, counted in returns from MPIX_Win_await and in heap.
#include <malloc.h>
#include <mpi-ext.h>

#include <csignal>

#include "harness/program.hpp"

using namespace test;

static long heap_bytes() {
  const auto heap = mallinfo2();
  return static_cast<long>(heap.uordblks + heap.hblkhd);
}

// A window of the first world, through which rank 1 tells rank 0 how far it is.
struct Progress {
  Progress() {
    CHECK_MPI(MPI_Win_allocate(sizeof *stage, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &stage, &window));
    CHECK_MPI(MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN));
    *stage = 0;
    barrier();
  }

  void reach(int next) const {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window));
    CHECK_MPI(MPI_Put(&next, 1, MPI_INT, 0, 0, 1, MPI_INT, window));
    CHECK_MPI(MPI_Win_unlock(0, window));
  }

  // Returns how often rank 0 was woken.
  int await(int wanted) const {
    int wake_ups = -1;
    for (MPI_Count events = 0; *stage < wanted; ++wake_ups)
      CHECK_MPI(MPIX_Win_await(window, &events));
    return wake_ups;
  }

  volatile int* stage = nullptr;
  MPI_Win window = MPI_WIN_NULL;
};

static MPI_Comm all_but_rank_zero() {
  MPI_Comm group = MPI_COMM_NULL;
  CHECK_MPI(MPI_Comm_split(MPI_COMM_WORLD, me == 0 ? MPI_UNDEFINED : 0, me, &group));
  return group;
}

// The group's last rank dies, and is replaced.
static void recover(MPI_Comm& group) {
  int seat = 0;
  int size = 0;
  void* base = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  CHECK_MPI(MPI_Comm_rank(group, &seat));
  CHECK_MPI(MPI_Comm_size(group, &size));
  CHECK_MPI(MPI_Win_allocate(8, 1, MPI_INFO_NULL, group, &base, &window));
  CHECK_MPI(MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN));
  int all_have_it = 1;
  MPIX_Comm_agree(group, &all_have_it);
  if (seat == size - 1) std::raise(SIGKILL);
  CHECK(MPI_Barrier(group) != MPI_SUCCESS);
  CHECK_MPI(MPIX_Win_revoke(window));
  CHECK_MPI(MPIX_Comm_revoke(group));
  CHECK_MPI(MPI_Win_free(&window));
  MPI_Comm whole = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_respawn(group, &whole));
  CHECK_MPI(MPI_Comm_free(&group));
  group = whole;
}

// A new rank learns the round from the others. Calls begin(round) before each, and after the last.
template <class Begin>
static void recover_again_and_again(MPI_Comm group, int round, Begin begin) {
  for (;; ++round) {
    CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &round, 1, MPI_INT, MPI_MAX, group));
    begin(round);
    if (round == number("rounds", 0)) break;
    recover(group);
  }
  CHECK_MPI(MPI_Comm_free(&group));
}

CASE(recoveries_wake_others_only_for_deaths_and_memory_levels_off) {
  MPI_Comm joined = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&joined));
  if (joined != MPI_COMM_NULL) return recover_again_and_again(joined, 0, [](int) {});
  const auto rounds = static_cast<int>(number("rounds", 0));
  MPI_Comm group = all_but_rank_zero();
  Progress progress;
  long at_half = 0;
  int wake_ups = 0;
  if (me == 0) {
    wake_ups = progress.await(1);
    at_half = heap_bytes();
    wake_ups += progress.await(2);
  } else {
    recover_again_and_again(group, 0, [&](int round) {
      if (round == rounds / 2) at_half = heap_bytes();
      if (me == 1 && round > 0 && round % (rounds / 2) == 0) progress.reach(round / (rounds / 2));
    });
  }
  const long growth = heap_bytes() - at_half;
  printf("rank %d woke %d times and grew by %ld bytes\n", me, wake_ups, growth);
  CHECK_MPI(MPI_Win_free(&progress.window));
}

// Rank 1 dies again and again. Rank 0 prints its engine's memory after a quarter of the deaths and
// after all. The job then lasts until the file `until` exists.
CASE(deaths_in_a_row) {
  MPI_Comm pair = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&pair));
  const bool survives = pair == MPI_COMM_NULL && me == 0;
  if (pair == MPI_COMM_NULL) CHECK_MPI(MPI_Comm_dup(MPI_COMM_WORLD, &pair));
  const long all = number("deaths", 0);
  for (int deaths = 0;; ++deaths) {
    CHECK_MPI(MPI_Bcast(&deaths, 1, MPI_INT, 0, pair));
    if (survives && (deaths == all / 4 || deaths == all))
      printf("after %d deaths the engine has %ld KiB\n", deaths, memory_kib(getppid(), "RssAnon"));
    if (deaths == all) break;
    int has_count = 1;
    MPIX_Comm_agree(pair, &has_count);
    if (!survives) std::raise(SIGKILL);
    MPI_Comm old = pair;
    CHECK_MPI(MPIX_Comm_respawn(old, &pair));
    CHECK_MPI(MPI_Comm_free(&old));
  }
  fflush(stdout);
  while (access(option("until", "/").c_str(), F_OK) != 0) usleep(10000);
}

CASE(closing_a_pool) {
  barrier();
  const long before = heap_bytes();
  MPI_Comm comm = MPI_COMM_WORLD;
  CHECK_MPI(MPIX_Comm_spare(MPI_COMM_WORLD, &comm));
  CHECK(comm == MPI_COMM_NULL);
  long kept = heap_bytes() - before;
  CHECK_MPI(MPI_Allreduce(MPI_IN_PLACE, &kept, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD));
  if (me == 0) printf("each rank kept %ld bytes\n", kept / ranks);
}

// More communicators end meanwhile than a rank remembers.
CASE(a_revocation_that_precedes_its_communicator_is_kept) {
  std::vector<MPI_Comm> copies(600);
  std::vector<MPI_Request> requests(copies.size());
  for (std::size_t i = 0; i < copies.size(); ++i)
    CHECK_MPI(MPI_Comm_idup(MPI_COMM_WORLD, &copies[i], &requests[i]));
  for (std::size_t i = 0; i < copies.size(); ++i) {
    MPI_Comm own = MPI_COMM_NULL;
    if (me == 0) CHECK_MPI(MPI_Wait(&requests[i], MPI_STATUS_IGNORE));
    CHECK_MPI(MPI_Comm_dup(MPI_COMM_SELF, &own));
    CHECK_MPI(MPIX_Comm_revoke(me == 0 ? copies[i] : own));
    CHECK_MPI(MPI_Comm_free(&own));
  }
  for (std::size_t i = 0; i < copies.size(); ++i) {
    CHECK_MPI(MPI_Wait(&requests[i], MPI_STATUS_IGNORE));
    CHECK_EQ(MPI_Recv(nullptr, 0, MPI_INT, 0, 0, copies[i], MPI_STATUS_IGNORE), MPIX_ERR_REVOKED);
    CHECK_MPI(MPI_Comm_free(&copies[i]));
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
