// The first `aborting=` ranks call MPI_Abort with 10 + their rank, at the instant that the file
// `go=` comes to hold. Each is `stagger=` seconds later than the rank after it. The others write to
// the last rank, and that one to the rank before it, until a call fails.
#include "harness/window.hpp"

using namespace test;

namespace {

double await_instant() {
  double instant = 0;
  while (!(std::ifstream(option("go", "")) >> instant)) sleep_for(0.002);
  return instant;
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  const int aborting = static_cast<int>(number("aborting", 1));
  {
    Window window;
    announce_ready();
    if (me < aborting) {
      sleep_for(await_instant() + (aborting - 1 - me) * number("stagger", 0) - now());
      printf("aborts at %.3f\n", now());
      MPI_Abort(MPI_COMM_WORLD, 10 + me);
    }
    const int target = me == ranks - 1 ? me - 1 : ranks - 1;
    while (window.write_epoch(target, me, 1) == MPI_SUCCESS) sleep_for(0.01);
    printf("a call failed at %.3f\n", now());
  }
  MPI_Finalize();
}
