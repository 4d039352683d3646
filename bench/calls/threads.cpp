// Calls under MPI_THREAD_MULTIPLE, from one thread of each rank and from two. Each thread makes a
// long series, since threads that get in each other's way may do so only after a while.
#include <array>
#include <thread>
#include <utility>
#include <vector>

#include "timer.hpp"

namespace {

constexpr int kThreads = 2;
constexpr int kSeries = 1000;
constexpr int kMostWords = 8 << 10;

struct Thread {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Aint place = 0;  // in a window that all threads use
  std::vector<long> words = std::vector<long>(kMostWords);
};

using Threads = std::array<Thread, kThreads>;

void time_series(const Timer& timer, Threads& threads, const std::string& name, int words,
                 const std::function<void(Thread&)>& step) {
  const auto series = [&](int thread) {
    for (int i = 0; i < kSeries; ++i) step(threads[thread]);
  };
  const std::string row = name + "_x" + std::to_string(kSeries);
  timer.time(
      "one_thread-" + row, 8 * words, [&](int) { series(0); }, 1);
  timer.time(
      "two_threads-" + row, 8 * words,
      [&](int) {
        std::thread other(series, 1);
        series(0);
        other.join();
      },
      1);
}

}  // namespace

void time_threads(const Timer& timer) {
  const int target = timer.opposite();
  Threads threads;
  threads[1].place = kMostWords;
  for (Thread& each : threads) {
    void* base = nullptr;
    MPI_Comm_dup(MPI_COMM_WORLD, &each.comm);
    MPI_Win_allocate(MPI_Aint{8} * kThreads * kMostWords, 8, MPI_INFO_NULL, MPI_COMM_WORLD,
                     static_cast<void*>(&base), &each.win);
    abort_on_error(each.win);
  }
  time_series(timer, threads, "sendrecv", 1, [&](Thread& own) {
    MPI_Sendrecv(own.words.data(), 1, MPI_LONG, target, 0, &own.words[1], 1, MPI_LONG,
                 MPI_ANY_SOURCE, 0, own.comm, MPI_STATUS_IGNORE);
  });
  time_series(timer, threads, "allreduce", 1, [&](Thread& own) {
    long sum = 1;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, own.comm);
    require(sum == timer.size, "allreduce");
  });
  time_series(timer, threads, "put_exclusive", 1, [&](Thread& own) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, own.win);
    MPI_Put(own.words.data(), 1, MPI_LONG, target, 0, 1, MPI_LONG, own.win);
    MPI_Win_unlock(target, own.win);
  });
  MPI_Win win = threads[0].win;
  MPI_Win_lock_all(0, win);
  for (const int words : {1, kMostWords}) {
    const auto put = [&](Thread& own) {
      ++own.words[0];
      MPI_Put(own.words.data(), words, MPI_LONG, target, own.place, words, MPI_LONG, win);
      MPI_Win_flush(target, win);
    };
    for (Thread& each : threads) put(each);
    time_series(timer, threads, "put_flush", words, put);
    time_series(timer, threads, "get_flush", words, [&](Thread& own) {
      const long stored = std::exchange(own.words[0], -1);
      MPI_Get(own.words.data(), words, MPI_LONG, target, own.place, words, MPI_LONG, win);
      MPI_Win_flush(target, win);
      require(own.words[0] == stored, "get_flush");
    });
  }
  time_series(timer, threads, "fetch_flush", 1, [&](Thread& own) {
    const long one = 1;
    MPI_Fetch_and_op(&one, &own.words[1], MPI_LONG, target, own.place, MPI_SUM, win);
    MPI_Win_flush(target, win);
    require(own.words[1] == own.words[0]++, "fetch_flush");
  });
  MPI_Win_unlock_all(win);
  for (Thread& each : threads) MPI_Win_free(&each.win), MPI_Comm_free(&each.comm);
}
