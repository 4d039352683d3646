// Attaching and detaching do not wait for the engine, and must act as if they did.
#include <algorithm>

#include "harness/window.hpp"

using namespace test;

namespace {

// Rank 0's cells, with nothing attached.
struct Dynamic {
  explicit Dynamic(int count) : cells(count) {
    CHECK_MPI(MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &win));
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    MPI_Get_address(cells.data(), &start);
    CHECK_MPI(MPI_Bcast(&start, 1, MPI_AINT, 0, MPI_COMM_WORLD));
  }
  ~Dynamic() { CHECK_MPI(MPI_Win_free(&win)); }

  int fill(int first, int count) const {
    const std::vector<Cell> ones(count, 1);
    CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win));
    const int put =
        MPI_Put(ones.data(), count, MPI_INT64_T, 0, start + first * kCell, count, MPI_INT64_T, win);
    const int unlock = MPI_Win_unlock(0, win);
    return error_class_of(put != MPI_SUCCESS ? put : unlock);
  }

  std::vector<Cell> cells;
  MPI_Win win = MPI_WIN_NULL;
  MPI_Aint start = 0;
};

}  // namespace

// They are several times what the log holds.
CASE(many_regions_are_served_at_once) {
  constexpr int kCells = 30000;
  Dynamic window(kCells);
  if (me == 0) {
    for (Cell& cell : window.cells) CHECK_MPI(MPI_Win_attach(window.win, &cell, kCell));
    CHECK_CLASS(MPI_Win_attach(window.win, &window.cells[5], 2 * kCell), MPI_ERR_RMA_ATTACH);
    for (int i = 0; i < kCells; i += 2) CHECK_MPI(MPI_Win_detach(window.win, &window.cells[i]));
  }
  barrier();
  for (int i = kCells - 1; me == 1 && i >= 0; i -= 101) {
    CHECK_EQ(window.fill(i, 1), i % 2 == 1 ? MPI_SUCCESS : MPI_ERR_RMA_RANGE);
  }
  barrier();
  for (int i = 0; me == 0 && i < kCells; ++i) {
    CHECK_EQ(window.cells[i], i % 2 == 1 && (kCells - 1 - i) % 101 == 0);
  }
}

// As with a put that its origin abandoned, and so could not order before the detach.
CASE(no_put_lands_after_a_detach) {
  constexpr int kCells = 2048;
  Dynamic window(kCells);
  std::vector<Cell>& cells = window.cells;
  MPI_Request done = MPI_REQUEST_NULL;
  for (int turn = 0; me == 0 && turn < 300; ++turn) {
    CHECK_MPI(MPI_Win_attach(window.win, cells.data(), kCells * kCell));
    while (*static_cast<volatile Cell*>(cells.data()) == 0) sched_yield();
    CHECK_MPI(MPI_Win_detach(window.win, cells.data()));
    std::fill(cells.rbegin(), cells.rend(), 0);
    sleep_for(50e-6);
    CHECK_EQ(std::count(cells.begin(), cells.end(), 0), kCells);
  }
  CHECK_MPI(MPI_Ibarrier(MPI_COMM_WORLD, &done));
  for (int over = 0; over == 0; MPI_Test(&done, &over, MPI_STATUS_IGNORE)) {
    if (me == 1) window.fill(0, kCells);
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
