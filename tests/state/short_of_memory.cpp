// Saves where engines have too little memory for a second set of copies. Each rank has a machine.
#include "state/engine_limit.hpp"
#include "state/model.hpp"
using namespace test;

namespace {

constexpr std::size_t kWords = 1 << 20;  // in each of three arrays, so 24 MiB

}  // namespace

// The test crashes the machine of some other rank than the first.
CASE(a_save_goes_to_machines_that_have_memory) {
  const int victim = static_cast<int>(number("victim", 1));
  Model model(kWords);
  model.set(1);
  if (me == 0) CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, "run", 1));
  barrier();
  if (me == 0 || me == ranks / 2) limit_engine(8);
  barrier();
  model.set(2);
  if (me == 0) {
    const auto save = number("offers", 0) != 0 ? MPIX_State_offer : MPIX_State_save;
    CHECK_MPI(save(MPI_COMM_SELF, "run", 2));
    CHECK_EQ(saved_step("run"), 2);
  }
  model.set(3);
  announce_ready();
  if (me == victim) pause();
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, victim, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
              MPIX_ERR_PROC_FAILED);
  if (me != 0) return;
  CHECK_EQ(restore("run", MPI_COMM_SELF), 2);
  model.check(2);
}

// Its engine has no room for a second copy. The test then crashes its machine.
CASE(an_old_copy_makes_room_while_its_rank_goes_on) {
  Model model(kWords - me);  // the same size at each rank
  if (me == 0) {
    model.set(0);
    CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, "run", 0));
    limit_engine(12);
    for (MPI_Count step = 1; saved_step("run") == 0; sleep_for(0.01)) {
      model.set(step);
      CHECK_MPI(MPIX_State_offer(MPI_COMM_SELF, "run", step++));
      if (step == 2) printf("rank 0 offers\n");
    }
  }
  announce_ready();
  if (me == 0) pause();
  CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE),
              MPIX_ERR_PROC_FAILED);
  if (me != 1) return;
  const MPI_Count step = restore("run", MPI_COMM_SELF);
  CHECK(step > 0);
  for (std::size_t i = 0; i < model.arrays.size(); ++i) {
    for (std::size_t j = 0; j < model.arrays[i].size(); ++j)
      CHECK_EQ(model.arrays[i][j], value_at(0, step, i, j));
  }
}

// Each machine holds two copies and has room for a third, and all ranks save at once.
CASE(saves_take_turns_at_the_memory_of_the_job) {
  Model model(kWords);
  const std::string name = "rank " + std::to_string(me);
  model.set(0);
  CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, name.c_str(), 0));
  barrier();
  limit_engine(40);
  for (MPI_Count step = 1; step < 3; ++step) {
    model.set(step);
    barrier();
    if (number("offers", 0) == 0) CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, name.c_str(), step));
    for (; saved_step(name.c_str()) != step; sleep_for(0.01))
      CHECK_MPI(MPIX_State_offer(MPI_COMM_SELF, name.c_str(), step));
    model.set(9);
    CHECK_EQ(restore(name.c_str(), MPI_COMM_SELF), step);
    model.check(step);
  }
}

int main(int argc, char** argv) { return run_program(argc, argv); }
