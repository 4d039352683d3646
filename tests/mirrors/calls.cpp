// Mirrored windows in a job without faults.
#include <numeric>

#include "mirrors/mirror.hpp"

using namespace test;

namespace {

constexpr MPI_Aint kLargest = 64 << 20;

MPI_Aint size_of(MPI_Win win) {
  MPI_Aint* size = nullptr;
  int found = 0;
  CHECK_MPI(MPI_Win_get_attr(win, MPI_WIN_SIZE, &size, &found));
  return *size;
}

}  // namespace

CASE(every_rank_draws_other_numbers) {
  constexpr int kDraws = 200;
  Mirror window;
  std::vector<int> drawn(kDraws * ranks);
  for (int i = 0; i < kDraws; ++i) {
    Cell number = -1;
    const int type = i % 2 == 0 ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED;
    CHECK_MPI(window.epoch(
        0, [&] { window.draw(0, &number); }, type));
    ++drawn.at(number);
  }
  CHECK_MPI(
      MPI_Allreduce(MPI_IN_PLACE, drawn.data(), kDraws * ranks, MPI_INT, MPI_SUM, MPI_COMM_WORLD));
  CHECK_EQ(std::ranges::count(drawn, 1), kDraws * ranks);
}

CASE(an_exclusive_lock_guards_a_get_and_a_put) {
  Mirror window;
  for (int i = 0; i < 100; ++i) {
    CHECK_MPI(window.epoch(0, [&] { window.put(0, 1, window.read(0, 1) + 1); }));
  }
  barrier();
  CHECK_EQ(window.value(1), 100 * ranks);
}

CASE(threads_open_it_together) {
  constexpr int kThreads = 4;
  std::vector<std::thread> threads(kThreads);
  for (std::thread& thread : threads) {
    thread = std::thread([] {
      for (int i = 0; i < 20; ++i) {
        Mirror window(std::to_string(i % 5));
        CHECK_MPI(window.epoch(0, [&] { window.put(0, 1, window.read(0, 1) + 1); }));
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  barrier();
  CHECK_EQ(Mirror("4").value(1), 4 * kThreads * ranks);
}

CASE(it_takes_every_passive_target_call) {
  Mirror window("of rank " + std::to_string(me));
  MPI_Datatype column = MPI_DATATYPE_NULL;
  CHECK_MPI(MPI_Type_vector(3, 1, 2, MPI_INT64_T, &column));
  CHECK_MPI(MPI_Type_commit(&column));
  const std::array<Cell, 3> values{1, 2, 3};
  std::array<Cell, 3> before{};
  std::array<Cell, 5> after{};
  Cell swapped = 0;
  std::array<MPI_Request, 3> requests{};
  CHECK_MPI(MPI_Win_lock_all(0, window.win));
  CHECK_MPI(MPI_Rput(&values, 3, MPI_INT64_T, 0, 0, 1, column, window.win, &requests[0]));
  CHECK_MPI(MPI_Win_flush_all(window.win));
  CHECK_MPI(
      MPI_Raccumulate(&values, 3, MPI_INT64_T, 0, 0, 1, column, MPI_SUM, window.win, &requests[1]));
  CHECK_MPI(MPI_Rget_accumulate(&values, 3, MPI_INT64_T, &before, 3, MPI_INT64_T, 0, 0, 1, column,
                                MPI_PROD, window.win, &requests[2]));
  CHECK_MPI(MPI_Waitall(3, requests.data(), MPI_STATUSES_IGNORE));
  CHECK_MPI(MPI_Compare_and_swap(&values[2], &values[1], &swapped, MPI_INT64_T, 0, 0, window.win));
  CHECK_MPI(MPI_Win_flush_local(0, window.win));
  CHECK_MPI(MPI_Win_sync(window.win));
  CHECK_MPI(MPI_Win_unlock_all(window.win));
  CHECK_MPI(window.lock(0));
  CHECK_MPI(MPI_Get(&after, 5, MPI_INT64_T, 0, 0, 5, MPI_INT64_T, window.win));
  CHECK_MPI(MPIX_Win_unlock_begin(0, window.win));
  CHECK_MPI(window.unlock(0));
  CHECK(before == (std::array<Cell, 3>{2, 4, 6}));
  CHECK_EQ(swapped, 2);
  CHECK(after == (std::array<Cell, 5>{3, 0, 8, 0, 18}));
  CHECK_MPI(window.target_error(0));
  CHECK(window.failed().empty());
  CHECK_MPI(MPI_Type_free(&column));
}

CASE(it_outlasts_its_handles_and_grows_with_zeros) {
  if (me == 0) CHECK_MPI(Mirror("shared", 16).write_epoch(0, 1, 7));
  barrier();
  Mirror small("shared", 8);
  CHECK_EQ(size_of(small.win), 16);
  CHECK_CLASS(small.epoch(0, [&] { CHECK_CLASS(small.put(0, 2, 1), MPI_ERR_RMA_RANGE); }),
              MPI_SUCCESS);
  barrier();
  small.hold(0, MPI_LOCK_SHARED);  // which lasts through the growth
  barrier();
  if (me == ranks - 1) CHECK_EQ(size_of(Mirror("shared", 1 << 20).win), 1 << 20);
  barrier();
  CHECK_EQ(small.read(0, 0), 0);
  CHECK_EQ(small.read(0, 1), 7);
  CHECK_EQ(small.read(0, (1 << 17) - 1), 0);
  CHECK_MPI(small.unlock(0));
}

CASE(the_largest_window_is_written_and_read_whole) {
  Mirror window("shared", kLargest);
  std::vector<Cell> cells(kLargest / kCell);
  const int count = static_cast<int>(cells.size());
  if (me == 0) {
    std::iota(cells.begin(), cells.end(), 1);
    CHECK_MPI(window.epoch(0, [&] {
      MPI_Put(cells.data(), count, MPI_INT64_T, 0, 0, count, MPI_INT64_T, window.win);
    }));
  }
  barrier();
  if (me != ranks - 1) return;
  std::ranges::fill(cells, 0);
  CHECK_MPI(window.epoch(
      0, [&] { MPI_Get(cells.data(), count, MPI_INT64_T, 0, 0, count, MPI_INT64_T, window.win); }));
  for (int i = 0; i < count; ++i) CHECK_EQ(cells[i], i + 1);
}

CASE(each_handle_has_its_own_unit) {
  Mirror bytes("of rank " + std::to_string(me));
  MPI_Win cells = MPI_WIN_NULL;
  CHECK_MPI(
      MPIX_Win_open(("of rank " + std::to_string(me)).c_str(), 0, kCell, MPI_INFO_NULL, &cells));
  CHECK_MPI(bytes.write_epoch(0, 3, 9));
  Cell found = 0;
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, cells));
  CHECK_MPI(MPI_Get(&found, 1, MPI_INT64_T, 0, 3, 1, MPI_INT64_T, cells));
  CHECK_MPI(MPI_Win_unlock(0, cells));
  CHECK_EQ(found, 9);
  CHECK_MPI(MPI_Win_free(&cells));
}

CASE(bad_arguments_change_nothing) {
  MPI_Win win = MPI_WIN_NULL;
  const auto open = [&](const char* name, MPI_Aint size, int unit, MPI_Info info = MPI_INFO_NULL) {
    const int error = MPIX_Win_open(name, size, unit, info, &win);
    CHECK(win == MPI_WIN_NULL);
    return error;
  };
  MPI_Info hints = MPI_INFO_NULL;
  MPI_Info_create(&hints);
  MPI_Info_set(hints, kAssertions[0], "perhaps");
  CHECK_CLASS(open("", 8, 1), MPI_ERR_ARG);
  CHECK_CLASS(open(nullptr, 8, 1), MPI_ERR_ARG);
  CHECK_CLASS(open(std::string(64, 'x').c_str(), 8, 1), MPI_ERR_ARG);
  CHECK_CLASS(open("shared", -1, 1), MPI_ERR_SIZE);
  CHECK_CLASS(open("shared", kLargest + 1, 1), MPI_ERR_SIZE);
  CHECK_CLASS(open("shared", 64, 0), MPI_ERR_DISP);
  CHECK_CLASS(open("shared", 64, 1, hints), MPI_ERR_INFO_VALUE);
  CHECK_CLASS(MPIX_Win_open("shared", 64, 1, MPI_INFO_NULL, nullptr), MPI_ERR_ARG);
  MPI_Info_free(&hints);
  CHECK_EQ(size_of(Mirror(std::string(63, 'x'), 0).win), 0);

  Mirror window("shared", 8);
  MPI_Count count = 0;
  CHECK_EQ(size_of(window.win), 8);
  CHECK_CLASS(window.lock(1), MPI_ERR_RANK);
  CHECK_CLASS(MPI_Win_fence(0, window.win), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPI_Win_post(MPI_GROUP_EMPTY, 0, window.win), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPI_Win_start(MPI_GROUP_EMPTY, 0, window.win), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPI_Win_attach(window.win, &count, 8), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPIX_Win_revoke(window.win), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPIX_Win_await(window.win, &count), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPIX_Win_await_origins(window.win, 0, nullptr, &count), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPIX_Win_checkpoint(window.win, "save", 1), MPI_ERR_RMA_FLAVOR);
  CHECK_CLASS(MPIX_Win_restore(window.win, "save", &count), MPI_ERR_RMA_FLAVOR);
  CHECK_EQ(window.value(0), 0);
}
