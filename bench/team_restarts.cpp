// Times the start of teams, and their restart after the loss of a machine. Steps only sleep.
//
//   mpiexec -n 16384 --team-size 16 --team-span 16 ... team_restarts $(date +%s.%N) AFTER HOST
//   [silence]
//
// The first argument is the instant of the launch, and the hosts' clocks must agree. AFTER seconds
// later, the machine whose name ends with HOST crashes or stops. Each attempt prints when it has
// made its window and its first step: "start" from the launch, or "restart" from the fault.
#include <mpi-ext.h>
#include <mpi.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;
using Instant = std::chrono::time_point<Clock, Seconds>;

constexpr Seconds kRunOn{12};  // after the fault

void step(MPI_Win halos) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  const int next = (rank + 1) % ranks;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, halos);
  MPI_Put(&rank, 1, MPI_INT, next, 0, 1, MPI_INT, halos);
  MPI_Win_unlock(next, halos);
  MPI_Barrier(MPI_COMM_WORLD);
}

// One rank strikes for its machine, whose processes form one group.
bool is_striker(const std::string& victim) {
  std::string host(MPI_MAX_PROCESSOR_NAME, '\0');
  int length = 0;
  MPI_Get_processor_name(host.data(), &length);
  const char* slot = std::getenv("TIDELOCK_LOCAL_RANK");
  return host.substr(0, length).ends_with(victim) && slot != nullptr && std::string(slot) == "0";
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc < 4) MPI_Abort(MPI_COMM_WORLD, 2);
  const Instant launch{Seconds(std::stod(argv[1]))};
  const Instant fault = launch + Seconds(std::stod(argv[2]));
  int team = 0;
  int teams = 0;
  int attempt = 0;
  int rank = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);

  void* cells = nullptr;
  MPI_Win halos = MPI_WIN_NULL;
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &cells, &halos);
  step(halos);
  if (rank == 0) {
    const Seconds taken = Clock::now() - (attempt == 1 ? launch : fault);
    std::printf("%s %.3f team %d\n", attempt == 1 ? "start" : "restart", taken.count(), team);
    static_cast<void>(std::fflush(stdout));
  }
  std::this_thread::sleep_until(fault);
  if (attempt == 1 && is_striker(argv[3])) kill(0, argc > 4 ? SIGSTOP : SIGKILL);
  std::this_thread::sleep_until(fault + kRunOn);
  step(halos);
  MPI_Win_free(&halos);
  MPI_Finalize();
}
