// Rank 1 saves some names, and rests until the file `cue=FILE` says 2. When that says 1, rank 0
// saves them again. By the time rank 1 goes on, the others must have crashed.
#include "state/model.hpp"
using namespace test;

namespace {

constexpr int kNames = 12;

void await_cue(int wanted) {
  for (int cue = 0; cue != wanted; sleep_for(0.01)) std::ifstream(option("cue", "")) >> cue;
}

void save_all(MPI_Count step) {
  for (int i = 0; i < kNames; ++i)
    CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, std::to_string(i).c_str(), step));
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  CHECK_MPI(MPIX_State_protect("rank", &me, 1, MPI_INT));
  if (me == 1) save_all(1);
  announce_ready();
  if (me == 0) {
    await_cue(1);
    save_all(2);
    printf("rank 0 has saved\n");
  }
  await_cue(me == 1 ? 2 : -1);
  for (int i = 0; i < kNames; ++i) CHECK(restore(std::to_string(i).c_str(), MPI_COMM_SELF) < 0);
  for (int other : {0, 2}) {
    int state = -1;
    while (state != MPIX_RANK_FAILED)
      CHECK_MPI(MPIX_Comm_rank_state(MPI_COMM_WORLD, other, &state));
  }
  save_all(3);
  for (int i = 0; i < kNames; ++i) CHECK_EQ(restore(std::to_string(i).c_str(), MPI_COMM_SELF), 3);
  return leave_job();
}
