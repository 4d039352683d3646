// A member of an ensemble whose first attempt saves at a step of its own, and then waits to be
// lost. Its next attempt ends once the file $HOLD.MEMBER exists.
#include "state/model.hpp"
using namespace test;

int main(int argc, char** argv) {
  join_job(argc, argv);
  const std::string member = std::getenv("TIDELOCK_MEMBER");
  const std::string longest(62, 'x');
  const MPI_Count own = 10 * std::stoi(member);
  {
    Model model(10'000);
    if (restore("tide") == MPIX_STEP_NONE) {
      MPI_Count step = own;
      for (const std::string& name : {std::string("tide"), longest + "a", longest + "b"}) {
        model.set(step);
        CHECK_MPI(MPIX_State_save(MPI_COMM_WORLD, name.c_str(), step++));
      }
      if (me == 0) printf("saved in process %d on %s\n", getpid(), machine_name().c_str());
      pause();
    }
    model.check(own);
    CHECK_EQ(restore((longest + "a").c_str()), own + 1);
    CHECK_EQ(saved_step((longest + "b").c_str()), own + 2);
    if (me == 0) printf("restored\n");
  }
  const std::string cue = std::string(std::getenv("HOLD")) + "." + member;
  while (access(cue.c_str(), F_OK) != 0) sleep_for(0.01);
  return leave_job();
}
