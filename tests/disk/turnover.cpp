// Saves, syncs and restores several names until the file `stop` exists, and replaces ranks that are
// lost or draining. Every cell says which save it belongs to, and no restore may go back.
#include <mpi-ext.h>

#include <algorithm>
#include <array>
#include <bit>
#include <filesystem>
#include <span>

#include "harness/program.hpp"

using namespace test;

namespace {

constexpr int kNames = 6;
constexpr MPI_Aint kCells = 300'000;

MPI_Comm team = MPI_COMM_NULL;
int member = 0;
// The step that each name is known to have reached, and then the last step that was tried.
std::array<MPI_Count, kNames + 1> steps{};

std::string name_of(int name) { return "name" + std::to_string(name); }

// Some cells change with every save, and the rest now and then.
long cell_at(long at, int name, MPI_Count step) {
  return (at % 5000 == 0 ? step : step / 16) << 32 | at << 12 | member << 4 | name;
}

bool went_well(int error) {
  MPI_Error_class(error, &error);
  if (error != MPIX_ERR_PROC_FAILED && error != MPIX_ERR_REVOKED && error != MPIX_ERR_UNREACHABLE)
    CHECK_MPI(error);
  int flag = error == MPI_SUCCESS ? 1 : 0;
  return MPIX_Comm_agree(team, &flag) == MPI_SUCCESS && flag != 0;
}

int restore(MPI_Win window, std::span<long> cells, int name) {
  if (steps[name] == 0 && number("later", 0) == 0) return MPI_SUCCESS;
  MPI_Count step = 0;
  std::ranges::fill(cells, -1);
  if (const int error = MPIX_Win_restore(window, name_of(name).c_str(), &step)) return error;
  CHECK(step >= steps[name]);
  for (long at = 0; at < kCells; ++at) CHECK(cells[at] == cell_at(at, name, step));
  steps[name] = step;
  if (member == 0) printf("restored name%d %lld\n", name, static_cast<long long>(step));
  return MPI_SUCCESS;
}

int save(MPI_Win window, std::span<long> cells, int name, MPI_Count step) {
  const std::string text = name_of(name);
  for (long at = 0; at < kCells; ++at) cells[at] = cell_at(at, name, step);
  MPI_Request request = MPI_REQUEST_NULL;
  int error = step % 5 == 0 ? MPIX_Win_checkpoint(window, text.c_str(), step)
                            : MPIX_Win_icheckpoint(window, text.c_str(), step, &request);
  std::ranges::fill(cells, -2);
  if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (error != MPI_SUCCESS) return error;
  steps[name] = step;
  if (member != 0) return MPI_SUCCESS;
  printf("saved name%d %lld\n", name, static_cast<long long>(step));
  if (number("sync", 0) == 0 || step % 7 != 0) return MPI_SUCCESS;
  error = MPIX_Checkpoint_sync(text.c_str());
  if (error == MPI_SUCCESS) printf("synced name%d %lld\n", name, static_cast<long long>(step));
  return error;
}

// One member at a time, so that some are left to replace it.
void leave_if_draining() {
  int health = MPIX_HEALTH_GOOD;
  CHECK_MPI(MPIX_Comm_rank_health(team, member, &health));
  int staying = health == MPIX_HEALTH_DRAINING ? ~(1 << member) : ~0;
  if (MPIX_Comm_agree(team, &staying) == MPI_SUCCESS &&
      std::countr_one(static_cast<unsigned>(staying)) == member) {
    CHECK_MPI(MPIX_Comm_evict(team, member));
  }
}

// Returns whether it is time to stop.
bool work(MPI_Win window, std::span<long> cells) {
  for (int name = 0; name < kNames; ++name) {
    if (!went_well(restore(window, cells, name))) return false;
  }
  for (;;) {
    leave_if_draining();
    int stops = std::filesystem::exists(option("stop", "")) ? 1 : 0;
    if (MPIX_Comm_agree(team, &stops) != MPI_SUCCESS) return false;
    if (stops != 0) return true;
    const MPI_Count step = ++steps.back();
    if (!went_well(save(window, cells, static_cast<int>(step % kNames), step)) ||
        !went_well(restore(window, cells, static_cast<int>(step / 2 % kNames)))) {
      return false;
    }
  }
}

bool work_in_a_new_window() {
  auto latest = steps;
  const int error =
      MPI_Allreduce(MPI_IN_PLACE, latest.data(), kNames + 1, MPI_COUNT, MPI_MAX, team);
  if (error != MPI_SUCCESS) MPIX_Comm_revoke(team);
  if (!went_well(error)) return false;
  steps = latest;
  long* base = nullptr;
  MPI_Win window = MPI_WIN_NULL;
  if (!went_well(MPI_Win_allocate(kCells * sizeof(long), 1, MPI_INFO_NULL, team, &base, &window)))
    return false;
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  const bool stops = work(window, {base, kCells});
  MPI_Win_free(&window);
  return stops;
}

}  // namespace

int main(int argc, char** argv) {
  join_job(argc, argv);
  CHECK_MPI(MPIX_Comm_get_respawned(&team));
  if (team == MPI_COMM_NULL) team = MPI_COMM_WORLD;
  MPI_Comm_rank(team, &member);
  while (!work_in_a_new_window()) {
    MPI_Comm next = MPI_COMM_NULL;
    while (MPIX_Comm_respawn(team, &next) != MPI_SUCCESS) usleep(50'000);
    team = next;
  }
  return leave_job();
}
