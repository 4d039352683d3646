// Ranks add to one array under shared locks, while rank 1 keeps falling asleep inside its epochs.
// Its engine must then finish them, and the waiters' additions must not be lost under its result.
// Usage: tally [bursts=0]   Rank 1 must share rank 0's machine, and naps `bursts` times.
#include <signal.h>
#include <sys/time.h>

#include <algorithm>

#include "audit/job.hpp"

namespace {

using audit::Word;
constexpr int kWords = 1000;
volatile sig_atomic_t naps = 0;

void nap(int) {
  const timespec long_enough_to_be_relieved{0, 60'000'000};
  nanosleep(&long_enough_to_be_relieved, nullptr);
  naps = naps + 1;
}

void add(MPI_Win win, Word& added) {
  static const std::vector<Word> ones(kWords, 1);
  MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win);
  MPI_Accumulate(ones.data(), kWords, MPI_UINT64_T, 0, 0, kWords, MPI_UINT64_T, MPI_SUM, win);
  MPI_Win_unlock(0, win);
  added++;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int wanted = std::stoi(audit::read_settings(argc, argv, {})["bursts"]);
  const int rank = audit::find_place().rank;
  Word *sums = nullptr, added = 0;
  MPI_Win win;
  MPI_Win_allocate(kWords * sizeof(Word), 8, MPI_INFO_NULL, MPI_COMM_WORLD, &sums, &win);
  std::fill_n(sums, kWords, 0);
  MPI_Barrier(MPI_COMM_WORLD);

  signal(SIGALRM, nap);
  while (rank == 1 && naps < wanted) {
    const int before = naps;
    const itimerval soon{.it_interval = {}, .it_value = {0, 1000}};
    setitimer(ITIMER_REAL, &soon, nullptr);
    while (naps == before) add(win, added);
  }
  MPI_Request all_done;
  MPI_Ibarrier(MPI_COMM_WORLD, &all_done);
  for (int done = 0; !done; MPI_Test(&all_done, &done, MPI_STATUS_IGNORE)) {
    add(win, added);
    usleep(5000);
  }

  MPI_Allreduce(MPI_IN_PLACE, &added, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win);
  for (int word = 0; rank == 0 && word < kWords; word++) CHECK_EQ(sums[word], added);
  MPI_Win_unlock(rank, win);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
