// Reports and limits for writes that the engine never saw being made. All ranks share a machine.
#include <unistd.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "stage.hpp"

using namespace test;

// With `rseq=taken` the library finds the thread registered by somebody else, and can guard no
// store.
static void arrange_sequences() {
#if defined(__x86_64__)
  alignas(32) static thread_local std::array<char, 32> area;
  constexpr long kRseq = 334;
  if (option("rseq", "") == "taken") syscall(kRseq, area.data(), area.size(), 0, 0);
#endif
}

// Each flush and each write of the other two is made while the holder's first write is unsaved.
CASE(shared_writers_mark_a_dead_ones_ranges_as_rewritten) {
  StagedWindow window;
  const int rounds = static_cast<int>(number("rounds", 1));
  if (me == holder) {
    await("earlier");
    open_epoch(window);
    window.put(kTarget, 9, 1);
    CHECK_MPI(window.flush(kTarget));
    for (int cell = 0; cell < 4; ++cell) window.add(kTarget, cell, 1);
    cue("unsaved");
    await("later");
    window.add(kTarget, 2, 1);
    inject(me, "kill");
  } else if (me == next) {
    open_epoch(window);
    window.add(kTarget, 0, 1);
    CHECK_MPI(window.flush(kTarget));
    cue("earlier");
    await("unsaved");
    for (int round = 0; round < rounds; ++round) {
      window.add(kTarget, 1 + round % 2, 1);
      window.add(kTarget, 20, 1);
      CHECK_MPI(window.flush(kTarget));
    }
    CHECK_MPI(close_epoch(window));
    cue("later");
  } else if (me == kBystander) {
    await_failure(holder);
    const std::vector<Report> reports = take_over(window);
    CHECK_EQ(reports.size(), 1);
    CHECK_RANGES(reports[0].ranges, {0, kCell, 0}, {kCell, kCell, MPIX_RANGE_REWRITTEN},
                 {2 * kCell, 2 * kCell, 0});
    CHECK_EQ(window.read(kTarget, 20), rounds);
    CHECK_MPI(window.unlock(kTarget));
  }
}

// More writes than a gate's log holds, before a flush and after it.
CASE(report_is_exact_after_thousands_of_scattered_writes) {
  constexpr int kWrites = 7000;
  arrange_sequences();
  StagedWindow window(4 * kWrites * kCell);
  if (me == holder) {
    open_epoch(window);
    for (int i = 0; i < kWrites; ++i) CHECK_MPI(window.put(kTarget, 4 * i, 1));
    CHECK_MPI(window.flush(kTarget));
    for (int i = 0; i < kWrites; ++i) CHECK_MPI(window.put(kTarget, 4 * i + 2, 2));
    CHECK_MPI(MPI_Win_flush_local(kTarget, window.win));
    inject(me, "kill");
  } else if (me == next) {
    await_failure(holder);
    Ranges expected;
    for (int i = 0; i < kWrites; ++i) expected.push_back({(4 * i + 2) * kCell, kCell, 0});
    const std::vector<Report> reports = take_over(window);
    CHECK(reports.size() == 1 && reports[0].ranges == expected);
    CHECK_MPI(window.unlock(kTarget));
  }
}

CASE(holder_that_only_reads_is_not_idle) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    cue("held");
    for (const double end = await("asked") + 3 * number("limit", 0); now() < end; sleep_for(0.02)) {
      window.read(kTarget, 0);
    }
    CHECK_MPI(window.unlock(kTarget));
  } else if (me == next) {
    await("held");
    CHECK_MPI(window.lock(kTarget));
    cue("asked");
    CHECK(window.reports(kTarget).empty());
    CHECK_MPI(window.unlock(kTarget));
  }
}

CASE(fence_marks_an_open_report_as_rewritten) {
  StagedWindow window;
  if (me == holder) {
    window.hold(kTarget);
    for (int cell = 0; cell < 2; ++cell) window.put(kTarget, cell, 7);
    await("written");
    inject(me, "pause");
    CHECK_CLASS(window.unlock(kTarget), MPIX_ERR_LOCK_LOST);
  } else if (me == kTarget) {
    await_cell(window, 1, 7);
    cue("written");
  } else if (me == next) {
    await("fault");
    CHECK_EQ(take_over(window).size(), 1);
    CHECK_MPI(window.unlock(kTarget));
    wake(holder, "pause");
  }
  CHECK_MPI(MPI_Win_fence(0, window.win));
  if (me == kBystander) window.put(kTarget, 1, 8);
  CHECK_MPI(MPI_Win_fence(MPI_MODE_NOSUCCEED, window.win));
  CHECK_RANGES(window.reports(kTarget).at(0).ranges, {0, kCell, 0},
               {kCell, kCell, MPIX_RANGE_REWRITTEN});
}

CASE(fetching_accumulate_takes_an_origin_shorter_than_its_target) {
  constexpr int kCells = 20000;
  StagedWindow window(kCells * kCell);
  if (me != holder) return;
  const std::vector<Cell> ones(kCells, 1);
  std::vector<Cell> expected(kCells);
  open_epoch(window);
  for (const auto& [given, all] :
       {std::pair{3, 5}, {0, 7}, {2049, kCells}, {9000, kCells}, {0, kCells}}) {
    std::vector<Cell> fetched(all, kUntouched);
    CHECK_MPI(MPI_Get_accumulate(ones.data(), given, MPI_INT64_T, fetched.data(), all, MPI_INT64_T,
                                 kTarget, window.at(kTarget, 0), all, MPI_INT64_T, MPI_SUM,
                                 window.win));
    CHECK_MPI(window.flush(kTarget));
    CHECK(std::equal(fetched.begin(), fetched.end(), expected.begin()));
    for (int i = 0; i < given; ++i) ++expected[i];
  }
  CHECK_MPI(close_epoch(window));
}

// Every length that has a copy loop of its own, at every alignment, must leave its neighbours
// alone.
CASE(blocks_of_every_length_land_exactly) {
  arrange_sequences();
  StagedWindow window(16384);
  if (me != holder) return;
  std::vector<unsigned char> source(3 * 2200);
  std::vector<unsigned char> expected(window.bytes);
  std::vector<unsigned char> found(window.bytes);
  const int all = static_cast<int>(window.bytes);
  open_epoch(window);
  for (int length = 1; length < 2200; length += length < 270 || length > 2040 ? 1 : 59) {
    const int offset = length * 7 % 64;
    const int stride = length + 1 + length % 5;
    std::iota(source.begin(), source.end(), static_cast<unsigned char>(length));
    const int count = length % 2 == 0 ? 1 : 3;
    MPI_Datatype blocks = MPI_DATATYPE_NULL;
    MPI_Type_vector(count, length, stride, MPI_BYTE, &blocks);
    MPI_Type_commit(&blocks);
    CHECK_MPI(
        MPI_Put(source.data(), count * length, MPI_BYTE, kTarget, offset, 1, blocks, window.win));
    CHECK_MPI(window.flush(kTarget));
    MPI_Type_free(&blocks);
    for (std::ptrdiff_t i = 0; i < count; ++i) {
      std::copy_n(source.begin() + i * length, length, expected.begin() + offset + i * stride);
    }
    CHECK_MPI(MPI_Get(found.data(), all, MPI_BYTE, kTarget, 0, all, MPI_BYTE, window.win));
    CHECK_MPI(window.flush(kTarget));
    CHECK_MSG(found == expected, "after blocks of %d bytes", length);
  }
  CHECK_MPI(close_epoch(window));
}
