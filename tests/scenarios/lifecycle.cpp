// Rank `victim=` dies at a random moment of `phase=`: start, create, allocate, free, shrink or
// finalize. With `machine=1` it takes its machine along. Every survivor prints "answered" at its
// end.
#include <mpi-ext.h>

#include <random>

#include "harness/program.hpp"
#include "timer.hpp"

using namespace test;

namespace {

bool doomed = false;

void crash_machine(int /*signal*/) { kill(0, SIGKILL); }

void enter(const std::string& phase) {
  if (me != number("victim", 0) || phase != option("phase", "")) return;
  std::mt19937 random(static_cast<unsigned>(number("seed", 1)));
  doomed = true;
  signal(SIGALRM, crash_machine);
  // From 1 microsecond to 4 ms, since phases differ that much in length.
  const long delay = static_cast<long>(random() % (1000UL << random() % 13));
  signal_after(number("machine", 0) != 0 ? SIGALRM : SIGKILL, delay);
}

bool succeeded(int code) {
  if (code != MPI_SUCCESS && error_class_of(code) != MPIX_ERR_REVOKED) {
    CHECK_CLASS(code, MPIX_ERR_PROC_FAILED);
  }
  return code == MPI_SUCCESS;
}

void use_a_window(const char* flavour) {
  static int cells[2];
  int* base = cells;
  MPI_Win win = MPI_WIN_NULL;
  enter(flavour);
  const bool made = succeeded(
      flavour == std::string("create")
          ? MPI_Win_create(base, sizeof cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win)
          : MPI_Win_allocate(sizeof cells, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win));
  if (!made) return;
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  const int target = (me + 1) % ranks;
  if (succeeded(MPI_Win_lock(MPI_LOCK_SHARED, target, 0, win))) {
    succeeded(MPI_Put(&me, 1, MPI_INT, target, 0, 1, MPI_INT, win));
    succeeded(MPI_Win_unlock(target, win));
  }
  if (flavour == std::string("allocate")) enter("free");
  CHECK_MPI(MPI_Win_free(&win));
}

}  // namespace

int main(int argc, char** argv) {
  read_options(argc, argv);
  me = std::stoi(getenv("TIDELOCK_RANK"));
  enter("start");
  join_job(argc, argv);
  use_a_window("create");
  use_a_window("allocate");
  MPI_Comm rest = MPI_COMM_NULL;
  int size = 0;
  enter("shrink");
  CHECK_MPI(MPIX_Comm_shrink(MPI_COMM_WORLD, &rest));
  MPI_Comm_size(rest, &size);
  MPI_Comm_free(&rest);
  enter("finalize");
  CHECK_MPI(MPI_Finalize());
  while (doomed) pause();  // its signal may be due only now
  printf("rank %d answered, with %d left\n", me, size);
}
