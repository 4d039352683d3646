// Rank 1 saves some names, and rests until the file `cue=FILE` says 2. When that says 1, rank 0
// saves them again. By the time rank 1 goes on, the others must have crashed. With `mirror=1`,
// each also writes to a mirrored window first, and with `names=0` they do only that.
#include <optional>

#include "harness/window.hpp"
#include "state/model.hpp"
using namespace test;

namespace {

int names = 0;

void await_cue(int wanted) {
  for (int cue = 0; cue != wanted; sleep_for(0.01)) std::ifstream(option("cue", "")) >> cue;
}

void save_all(MPI_Count step) {
  for (int i = 0; i < names; ++i)
    CHECK_MPI(MPIX_State_save(MPI_COMM_SELF, std::to_string(i).c_str(), step));
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  CHECK_MPI(MPIX_State_protect("rank", &me, 1, MPI_INT));
  names = static_cast<int>(number("names", 12));
  std::optional<Window> window;
  if (number("mirror", 0) != 0) window.emplace(sizeof(Cell), "mirrored shared", MPI_COMM_SELF);
  if (me == 1 && window) CHECK_MPI(window->write_epoch(0, 0, 1));
  if (me == 1) save_all(1);
  announce_ready();
  if (me == 0) {
    await_cue(1);
    if (window) CHECK_MPI(window->write_epoch(0, 0, 2));
    save_all(2);
    printf("rank 0 has saved\n");
  }
  await_cue(me == 1 ? 2 : -1);
  if (Cell found = 0; window) CHECK_CLASS(window->read_epoch(0, 0, &found), MPIX_ERR_PROC_FAILED);
  window.reset();
  for (int i = 0; i < names; ++i) CHECK(restore(std::to_string(i).c_str(), MPI_COMM_SELF) < 0);
  for (int other : {0, 2}) {
    int state = -1;
    while (state != MPIX_RANK_FAILED)
      CHECK_MPI(MPIX_Comm_rank_state(MPI_COMM_WORLD, other, &state));
  }
  save_all(3);
  for (int i = 0; i < names; ++i) CHECK_EQ(restore(std::to_string(i).c_str(), MPI_COMM_SELF), 3);
  return leave_job();
}
