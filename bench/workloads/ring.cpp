// Every rank puts to the next rank, or gets from it, and completes each operation by itself.
#include "bench.hpp"
#include "payload.hpp"

namespace bench {
namespace {

// Repeats `issue(target, window)` and its completion, each followed by `after()`.
template <class Issue, class After>
void repeat(const Settings& s, Meter& meter, MPI_Win win, Issue issue, After after) {
  const int target = (s.rank + 1) % s.size;
  const auto turn = [&](auto complete) {
    issue(target, win);
    complete();
    after();
    meter.count(target, s.bytes);
  };
  if (s.completion == "fence") {
    MPI_Win_fence(0, win);
    meter.run_in_step(true, [&] { turn([&] { MPI_Win_fence(0, win); }); });
    MPI_Win_fence(MPI_MODE_NOSUCCEED, win);
  } else if (s.completion == "flush") {
    MPI_Win_lock_all(0, win);
    meter.run(true, [&] { turn([&] { MPI_Win_flush(target, win); }); });
    MPI_Win_unlock_all(win);
  } else {
    meter.run(true, [&] {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
      turn([&] { MPI_Win_unlock(target, win); });
    });
  }
}

}  // namespace

void ring_put(const Settings& s, Meter& meter) {
  Payload payload(s.bytes);
  const int words = payload.words();
  Window window(s, words);
  std::uint64_t last = pattern(s.seed, s.rank);
  const auto put = [&](int target, MPI_Win win) {
    payload.stamp(++last);
    MPI_Put(payload.data(), words, MPI_UINT64_T, target, 0, words, MPI_UINT64_T, win);
  };
  repeat(s, meter, *window, put, [] {});
  MPI_Sendrecv_replace(&last, 1, MPI_UINT64_T, (s.rank + 1) % s.size, 0,
                       (s.rank + s.size - 1) % s.size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  window.visit([&](const std::uint64_t* own) { meter.check(payload.holds(own, last)); });
}

void ring_get(const Settings& s, Meter& meter) {
  Payload payload(s.bytes);
  const int words = payload.words();
  Window window(s, words);
  window.visit([&](std::uint64_t* own) { payload.stamp(own, pattern(s.seed, s.rank)); });
  const std::uint64_t expected = pattern(s.seed, (s.rank + 1) % s.size);
  const auto get = [&](int target, MPI_Win win) {
    payload.data()[0] = 0;
    MPI_Get(payload.data(), words, MPI_UINT64_T, target, 0, words, MPI_UINT64_T, win);
  };
  repeat(s, meter, *window, get, [&] { meter.check(payload.holds(expected)); });
}

}  // namespace bench
