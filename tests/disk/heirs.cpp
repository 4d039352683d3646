// Each rank's machine crashes in turn, straight after a save, and a new rank on a spare machine
// takes its place. The last save is made by new ranks alone, and nobody syncs it.
#include <mpi-ext.h>

#include <algorithm>
#include <csignal>
#include <span>

#include "harness/program.hpp"

using namespace test;

namespace {

constexpr MPI_Aint kCells = 400'000;

// Returns the step that it has saved.
MPI_Count advance(MPI_Comm team, int member, bool is_first) {
  long* base = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  CHECK_MPI(MPI_Win_allocate(kCells * sizeof(long), 1, MPI_INFO_NULL, team, &base, &window));
  const std::span cells(base, kCells);
  MPI_Count step = -1;
  if (!is_first) {
    CHECK_MPI(MPIX_Win_restore(window, "state", &step));
    CHECK_EQ(std::ranges::count(cells, 100 * step + member + 1), kCells);
  }
  std::ranges::fill(cells, 100 * ++step + member + 1);
  MPI_Request request = MPI_REQUEST_NULL;
  CHECK_MPI(MPIX_Win_icheckpoint(window, "state", step, &request));
  std::ranges::fill(cells, 0);
  CHECK_MPI(MPI_Wait(&request, MPI_STATUS_IGNORE));
  CHECK_MPI(MPI_Win_free(&window));
  return step;
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  MPI_Comm team = MPI_COMM_NULL;
  CHECK_MPI(MPIX_Comm_get_respawned(&team));
  if (team == MPI_COMM_NULL) team = MPI_COMM_WORLD;
  int member = 0;
  int members = 0;
  MPI_Comm_rank(team, &member);
  MPI_Comm_size(team, &members);
  for (MPI_Count step = 0; (step = advance(team, member, team == MPI_COMM_WORLD)) < members;) {
    if (step == member) kill(0, SIGKILL);  // a stand-in machine is one process group
    CHECK_CLASS(MPI_Recv(nullptr, 0, MPI_BYTE, static_cast<int>(step), 0, team, MPI_STATUS_IGNORE),
                MPIX_ERR_PROC_FAILED);
    CHECK_MPI(MPIX_Comm_respawn(team, &team));
  }
  return leave_job();
}
