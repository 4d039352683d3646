// Large accumulates, gets and messages in a ring, for some seconds. Any error is fatal, and a
// transfer that is lost, repeated or changed shows in the next check.
#include <cstdint>
#include <random>
#include <vector>

#include "harness/check.h"

int main(int argc, char** argv) {
  constexpr int kWords = 100'000;
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int next = (rank + 1) % size;
  std::uint64_t* own = nullptr;
  MPI_Win win;
  MPI_Win_allocate(kWords * sizeof *own, sizeof *own, MPI_INFO_NULL, MPI_COMM_WORLD, &own, &win);
  std::vector<std::uint64_t> expected(kWords);
  std::vector<std::uint64_t> words(kWords);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win);
  MPI_Put(expected.data(), kWords, MPI_UINT64_T, next, 0, kWords, MPI_UINT64_T, win);
  MPI_Win_unlock(next, win);

  std::mt19937_64 random(rank);
  const double end = MPI_Wtime() + atof(argv[1]);
  for (int go_on = 1; go_on != 0;) {
    const int count = 1 + static_cast<int>(random() % kWords);
    for (int i = 0; i < count; ++i) expected[i] += words[i] = random();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win);
    MPI_Accumulate(words.data(), count, MPI_UINT64_T, next, 0, count, MPI_UINT64_T, MPI_SUM, win);
    MPI_Win_flush(next, win);
    MPI_Get(words.data(), kWords, MPI_UINT64_T, next, 0, kWords, MPI_UINT64_T, win);
    MPI_Win_unlock(next, win);
    CHECK(words == expected);

    MPI_Sendrecv(expected.data(), kWords, MPI_UINT64_T, next, 0, words.data(), kWords, MPI_UINT64_T,
                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, win);
    CHECK(std::equal(words.begin(), words.end(), own));
    MPI_Win_unlock(rank, win);

    go_on = static_cast<int>(MPI_Wtime() < end);
    MPI_Allreduce(MPI_IN_PLACE, &go_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
}
