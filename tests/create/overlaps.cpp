// Windows that share pages, and come and go while others are written.

#include <array>
#include <atomic>
#include <thread>

#include "create/pages.hpp"

using namespace test;

namespace {

constexpr std::size_t kPages = 1024;

// Rank 1 streams additions to rank 0's `counter` through `win`, while rank 0 runs `change`.
template <class Change>
void add_during(MPI_Win win, MPI_Aint place, std::uint64_t& counter, Change change) {
  constexpr int kAdditions = 20000;
  static const std::uint64_t one = 1;
  counter = 0;
  CHECK_MPI(MPI_Bcast(&place, 1, MPI_AINT, 0, world));
  if (me == 1) {
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, win));
    for (int i = 0; i < kAdditions; ++i) {
      CHECK_MPI(MPI_Accumulate(&one, 1, MPI_UINT64_T, 0, place, 1, MPI_UINT64_T, MPI_SUM, win));
    }
    CHECK_MPI(MPI_Win_unlock(0, win));
  } else {
    while (std::atomic_ref(counter).load() == 0) std::this_thread::yield();
    change();
  }
  CHECK_MPI(MPI_Barrier(world));
  if (me == 0) CHECK_EQ(counter, kAdditions);
}

MPI_Win create_alone(Words words) {
  MPI_Win win = MPI_WIN_NULL;
  CHECK_MPI(
      MPI_Win_create(words.data(), words.size_bytes(), 8, MPI_INFO_NULL, MPI_COMM_SELF, &win));
  return win;
}

CASE(an_older_window_loses_nothing) {
  const Words words = map_pages(kPages);
  fill(words, 1);
  MPI_Win older = create(words.first(1));
  add_during(older, 0, words[0], [&] {
    MPI_Win newer = create_alone(words.subspan(1));
    CHECK_MPI(MPI_Win_free(&newer));
  });
  CHECK_MPI(MPI_Win_free(&older));
}

CASE(a_newer_window_loses_nothing) {
  const Words words = map_pages(kPages);
  const Words front = words.first(4 * kPageWords + 9);
  MPI_Win older = create_alone(front);
  const Words back = words.subspan(front.size());
  MPI_Win newer = create(back);
  add_during(newer, 0, back[0], [&] { CHECK_MPI(MPI_Win_free(&older)); });
  if (me == 1) CHECK_MPI(MPI_Win_free(&older));
  exchange(newer, back, 3);
  CHECK_MPI(MPI_Win_free(&newer));
  CHECK(holds(back, 3));
}

CASE(a_window_inside_another_outlives_it) {
  const Words words = map_pages(16);
  const Words inner = words.subspan(3 * kPageWords + 5, 4 * kPageWords);
  std::array wins = {create(words), create(inner)};
  exchange(wins[0], words, 2);
  exchange(wins[1], inner, 3);
  CHECK_MPI(MPI_Win_free(wins.data()));
  exchange(wins[1], inner, 4);
  CHECK_MPI(MPI_Win_free(&wins[1]));
  CHECK(holds(inner, 4) && holds(words.first(3 * kPageWords), 2));
}

CASE(arrays_share_edge_pages) {
  constexpr std::size_t kWords = 3 * kPageWords + 77;
  const Words words = map_pages(16);
  const auto array = [&](int i) { return words.subspan(i * kWords, kWords); };
  std::array<MPI_Win, 5> wins{};
  for (const int i : {2, 3, 1, 4, 0}) {
    fill(array(i), 1);
    wins[i] = create(array(i));
    CHECK(holds(array(i), 1));
  }
  for (const int i : {1, 4, 2, 0, 3}) {
    exchange(wins[i], array(i), 10 + i);
    CHECK_MPI(MPI_Win_free(&wins[i]));
  }
  for (int i = 0; i < 5; ++i) CHECK(holds(array(i), 10 + i));
}

CASE(attached_regions_lose_nothing) {
  const Words words = map_pages(16);
  MPI_Win dynamic;
  CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, world, &dynamic));
  CHECK_MPI(MPI_Win_attach(dynamic, words.data(), 8));
  live_through(words);
  CHECK_MPI(MPI_Win_detach(dynamic, words.data()));
  MPI_Win win = create_alone(words);
  CHECK_MPI(MPI_Win_attach(dynamic, words.data(), 8));
  add_during(dynamic, reinterpret_cast<MPI_Aint>(words.data()), words[0],
             [&] { CHECK_MPI(MPI_Win_free(&win)); });
  if (me == 1) CHECK_MPI(MPI_Win_free(&win));
  CHECK_MPI(MPI_Win_detach(dynamic, words.data()));
  CHECK_MPI(MPI_Win_free(&dynamic));
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
