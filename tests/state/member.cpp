// A member of an ensemble whose first attempt saves at a step of its own, and then waits to be
// lost. Its next attempt ends once the file $HOLD.MEMBER exists, and counts itself in a window.
// With `fail=1` it aborts where it would wait.
#include "state/model.hpp"
using namespace test;

namespace {

void give_up_if_asked() {
  if (number("fail", 0) != 0) MPI_Abort(MPI_COMM_WORLD, 3);
}

void count_member() {
  MPI_Win window = MPI_WIN_NULL;
  const int one = 1;
  int before = 0;
  CHECK_MPI(MPIX_Win_open("count", sizeof one, sizeof one, MPI_INFO_NULL, &window));
  CHECK_MPI(MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window));
  CHECK_MPI(MPI_Fetch_and_op(&one, &before, MPI_INT, 0, 0, MPI_SUM, window));
  CHECK_MPI(MPI_Win_unlock(0, window));
  CHECK_MPI(MPI_Win_free(&window));
  printf("ends after %d others\n", before);
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  const std::string member = std::getenv("TIDELOCK_MEMBER");
  const std::string longest(62, 'x');
  const MPI_Count own = 10 * std::stoi(member);
  {
    Model model(number("cells", 10'000));
    if (restore("tide") == MPIX_STEP_NONE) {
      MPI_Count step = own;
      for (const std::string& name : {std::string("tide"), longest + "a", longest + "b"}) {
        model.set(step);
        CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, name.c_str(), step++));
      }
      if (number("sync", 0) != 0) CHECK_MPI(MPIX_Checkpoint_sync("tide"));
      give_up_if_asked();
      if (me == 0) printf("saved in process %d on %s\n", getpid(), machine_name().c_str());
      pause();
    }
    model.check(own);
    CHECK_EQ(restore((longest + "a").c_str()), own + 1);
    CHECK_EQ(saved_step((longest + "b").c_str()), own + 2);
    if (me == 0) printf("restored\n");
  }
  const std::string cue = std::string(std::getenv("HOLD")) + "." + member;
  for (; access(cue.c_str(), F_OK) != 0; sleep_for(0.01)) give_up_if_asked();
  if (me == 0) count_member();
  return leave_job();
}
