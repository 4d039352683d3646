// Rank 2 makes short epochs, and rank 3 long ones, from their machine to the other, until the file
// "end" exists. Rank 3 may be killed. Rank 1 then has its whole epochs, or a report.
#include <mpi-ext.h>

#include <algorithm>

#include "harness/program.hpp"

using namespace test;

CASE(both_add_up) {
  constexpr int kWords = 256 << 10;
  const int words = me % 2 == 0 ? 1 : kWords;
  long* own = nullptr;
  MPI_Win win;
  CHECK_MPI(MPI_Win_allocate(words * 8L, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &own, &win));
  CHECK_MPI(MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN));
  std::fill_n(own, words, 0);
  announce_ready();
  long epochs = 0;
  if (me >= 2) {
    const std::vector<long> ones(words, 1);
    for (; access("end", F_OK) != 0; ++epochs) {
      CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me - 2, 0, win));
      CHECK_MPI(
          MPI_Accumulate(ones.data(), words, MPI_LONG, me - 2, 0, words, MPI_LONG, MPI_SUM, win));
      CHECK_MPI(MPI_Win_unlock(me - 2, win));
    }
    return CHECK_MPI(MPI_Send(&epochs, 1, MPI_LONG, me - 2, 0, MPI_COMM_WORLD));
  }
  const int code = MPI_Recv(&epochs, 1, MPI_LONG, me + 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  CHECK_CLASS(code, me == 1 && option("fault", "") == "kill" ? MPIX_ERR_PROC_FAILED : MPI_SUCCESS);
  int reports = 0;
  const int locked = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, win);
  if (locked != MPI_SUCCESS) CHECK_MPI(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, me, 0, win));
  CHECK_MPI(MPIX_Win_reclaim_count(win, me, &reports));
  CHECK_CLASS(locked, reports > 0 ? MPIX_ERR_LOCK_RECLAIMED : MPI_SUCCESS);
  if (code != MPI_SUCCESS) epochs = own[0];
  const long whole = std::count(own, own + words, epochs);
  CHECK(whole == words || (code != MPI_SUCCESS && reports == 1));
  CHECK_EQ(std::count(own + whole, own + words, epochs - 1), words - whole);
  CHECK_MPI(MPI_Win_unlock(me, win));
}

int main(int argc, char** argv) { return run_program(argc, argv); }
