// What each State call does in a job without faults.
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "state/model.hpp"
using namespace test;

namespace {

void check_misfit(const char* name, const std::string& words) {
  MPI_Count step = 0;
  const int code = MPIX_State_restore(MPI_COMM_WORLD, name, &step);
  CHECK_CLASS(code, MPI_ERR_SIZE);
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  MPI_Error_string(code, text.data(), &length);
  CHECK_MSG(std::string(text.data()).find(words) != std::string::npos, "%s", text.data());
}

}  // namespace

CASE(a_restore_gives_the_last_save) {
  Model model(300'000);
  model.set(0);
  CHECK_EQ(restore("last"), MPIX_STEP_NONE);
  model.check(0);
  for (const int step : {3, 4}) {
    model.set(step);
    CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "last", step));
  }
  model.set(9);
  CHECK_EQ(restore("last"), 4);
  model.check(4);
  barrier();
  if (me == 0) CHECK_MPI(MPIX_Checkpoint_drop("last"));
  barrier();
  CHECK_EQ(restore("last"), MPIX_STEP_NONE);
}

CASE(a_state_may_be_empty_or_have_many_arrays) {
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "empty", 1));
  CHECK_EQ(restore("empty"), 1);
  Model model(7, me == 0 ? 2000 : 1);
  model.set(1);
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "many", 1));
  model.set(2);
  CHECK_EQ(restore("many"), 1);
  model.check(1);
  CHECK_EQ(saved_step("many"), 1);
}

CASE(any_datatype_is_saved_and_its_gaps_are_left_alone) {
  constexpr int kRows = 30'000;
  std::vector<short> grid(kRows * 5);
  std::array<char, 3> odd{'a', 'b', 'c'};
  std::iota(grid.begin(), grid.end(), me);
  const std::vector<short> saved = grid;
  MPI_Datatype columns = MPI_DATATYPE_NULL;
  MPI_Type_vector(kRows, 3, -5, MPI_SHORT, &columns);
  MPI_Type_commit(&columns);
  CHECK_MPI(MPIX_State_protect("grid", &grid[(kRows - 1) * 5], 1, columns));
  CHECK_MPI(MPIX_State_protect("chars", odd.data(), 3, MPI_CHAR));
  MPI_Type_free(&columns);
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "typed", 0));
  std::ranges::fill(grid, -1);
  odd = {};
  CHECK_EQ(restore("typed"), 0);
  for (std::size_t i = 0; i < grid.size(); ++i) CHECK_EQ(grid[i], i % 5 < 3 ? saved[i] : -1);
  CHECK(odd == (std::array{'a', 'b', 'c'}));

  // Protecting it again replaces the array, and only the number of bytes must be the same.
  std::vector<short> packed(kRows * 3);
  CHECK_MPI(MPIX_State_protect("grid", packed.data(), kRows * 3, MPI_SHORT));
  CHECK_EQ(restore("typed"), 0);
  for (int i = 0; i < kRows * 3; ++i) CHECK_EQ(packed[i], saved[(kRows - 1 - i / 3) * 5 + i % 3]);
  for (const char* label : {"grid", "chars"})
    CHECK_MPI(MPIX_State_protect(label, nullptr, 0, MPI_DATATYPE_NULL));
}

CASE(a_misfit_names_the_label_and_changes_nothing) {
  Model model(100'000);
  model.set(1);
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "fit", 1));
  model.set(2);
  const auto protect_at_last = [&](const char* label, int array, int more) {
    if (me != ranks - 1) return;
    auto& words = model.arrays[array];
    CHECK_MPI(MPIX_State_protect(label, words.data(), std::ssize(words) + more, MPI_UINT64_T));
  };
  protect_at_last("field 1", 1, -1);
  check_misfit("fit", "'field 1' has");
  protect_at_last("field 1", 0, 0);  // the same bytes in all
  protect_at_last("field 0", 1, 0);
  check_misfit("fit", "'field 0' has");
  protect_at_last("field 0", 0, 0);
  if (me == ranks - 1) MPIX_State_protect("field 1", nullptr, 0, MPI_DATATYPE_NULL);
  check_misfit("fit", "'field 1' was saved, but is not protected");
  protect_at_last("field 1b", 1, 0);  // only the label differs
  check_misfit("fit", "'field 1b' is protected, but was not saved");
  MPIX_State_protect("field 1b", nullptr, 0, MPI_DATATYPE_NULL);
  protect_at_last("field 1", 1, 0);
  MPI_Count step = 0;
  CHECK_CLASS(MPIX_State_restore(MPI_COMM_SELF, "fit", &step), MPI_ERR_SIZE);
  model.check(2);
  CHECK_EQ(restore("fit"), 1);
  model.check(1);
}

CASE(bad_arguments_are_refused) {
  int word = 0;
  MPI_Count step = 0;
  CHECK_CLASS(MPIX_State_protect("", &word, 1, MPI_INT), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_protect(std::string(64, 'x').c_str(), &word, 1, MPI_INT), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_protect("word", &word, -1, MPI_INT), MPI_ERR_COUNT);
  CHECK_CLASS(MPIX_State_protect("word", nullptr, 1, MPI_INT), MPI_ERR_BUFFER);
  CHECK_CLASS(MPIX_State_restore(MPI_COMM_WORLD, "", &step), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_save(MPI_COMM_WORLD, "bad", -1), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_save(MPI_COMM_WORLD, "bad", me), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_offer(MPI_COMM_WORLD, "bad", me), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_offer(MPI_COMM_WORLD, nullptr, 0), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_offer(MPI_COMM_NULL, "bad", 0), MPI_ERR_COMM);
}

CASE(an_array_that_was_freed_fails_the_save_and_leaves_the_last) {
  Model model(100);
  model.set(1);
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "freed", 1));
  void* gone = mmap(nullptr, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (me == 1) CHECK_MPI(MPIX_State_protect("gone", gone, 4096, MPI_BYTE));
  CHECK_CLASS(MPIX_State_save(MPI_COMM_WORLD, "freed", 2), MPI_ERR_BUFFER);
  MPIX_State_protect("gone", nullptr, 0, MPI_DATATYPE_NULL);
  CHECK_EQ(restore("freed"), 1);
}

CASE(any_rank_reads_any_part_of_any_array) {
  Model model(50'000);
  for (const int step : {1, 2}) {
    model.set(step);
    CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "read", step));
    const int other = (me + 1) % ranks;
    const MPI_Count words = 50'010 + other;
    for (const MPI_Count first : {MPI_Count{0}, MPI_Count{20'001}, words - 3, words, words + 9}) {
      std::vector<std::uint64_t> part(20'001, 7);
      MPI_Count bytes = 20'000 * 8;
      MPI_Count found = 0;
      CHECK_MPI(MPIX_State_read("read", other, "field 2", first * 8, part.data(), &bytes, &found));
      CHECK_EQ(found, step);
      CHECK_EQ(bytes, std::max<MPI_Count>(words - first, 0) * 8);
      for (MPI_Count i = 0; i < std::ssize(part); ++i)
        CHECK(part[i] ==
              (i < 20'000 && first + i < words ? value_at(other, step, 2, first + i) : 7));
    }
  }
  MPI_Count bytes = 0;
  MPI_Count step = 0;
  CHECK_CLASS(MPIX_State_read("read", ranks, "field 0", 0, nullptr, &bytes, &step), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_read("read", 0, "field 3", 0, nullptr, &bytes, &step), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_read("read", 0, "", 0, nullptr, &bytes, &step), MPI_ERR_ARG);
  CHECK_CLASS(MPIX_State_read("none", 0, "", 0, nullptr, &bytes, &step), MPIX_ERR_NO_CHECKPOINT);
}

CASE(the_empty_label_reads_a_window) {
  std::array<int, 4> cells{me, 1, 2, me};
  MPI_Win win = MPI_WIN_NULL;
  MPI_Win_create(cells.data(), sizeof cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  CHECK_MPI(MPIX_Win_checkpoint(win, "window", 8));
  MPI_Win_free(&win);
  MPI_Count bytes = sizeof cells;
  MPI_Count step = 0;
  CHECK_MPI(MPIX_State_read("window", ranks - 1, "", 8, cells.data(), &bytes, &step));
  CHECK(bytes == 8 && step == 8 && cells[0] == 2 && cells[1] == ranks - 1 && cells[2] == 2);
  CHECK_CLASS(MPIX_State_read("window", 0, "cells", 0, cells.data(), &bytes, &step), MPI_ERR_ARG);
  check_misfit("window", "a window was saved");
}

CASE(a_restore_leaves_untouched_memory_untouched) {
  constexpr long kBytes = 128 << 20;
  auto* sparse = static_cast<char*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  CHECK_MPI(MPIX_State_protect("sparse", sparse, kBytes, MPI_CHAR));
  sparse[kBytes / 2] = 1;
  const long before = memory_kib(getpid(), "RssAnon");
  CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, "sparse", 1));
  sparse[kBytes / 2] = 0;
  sparse[kBytes / 4] = 1;
  CHECK_EQ(restore("sparse"), 1);
  CHECK(sparse[kBytes / 2] == 1 && sparse[kBytes / 4] == 0);
  CHECK(memory_kib(getpid(), "RssAnon") - before < 16 << 10);
  MPIX_State_protect("sparse", nullptr, 0, MPI_DATATYPE_NULL);
  munmap(sparse, kBytes);
}

int main(int argc, char** argv) { return run_program(argc, argv); }
