// Times a queue: all teams make their first take at one instant, and then work off empty tasks.
//
//   mpiexec -n 1024 --team-size 1 task_queue $(($(date +%s) + 10)) [TASKS]
//
// The first argument is that instant, by which every team must have started. The hosts' clocks must
// agree. Without teams, each rank is a taker.
#include <mpi-ext.h>
#include <mpi.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;

constexpr const char* kName = "empty";
constexpr std::chrono::seconds kTimeForFirstTakes{3};

// In seconds from the instant.
struct Result {
  MPI_Count task = 0;
  double first_take = -1;  // unless it was not its taker's first
  double done = 0;
};

void report(MPI_Count tasks) {
  std::vector<double> firsts;
  double end = 0;
  for (MPI_Count task = 0; task < tasks; ++task) {
    Result result;
    int is_done = 0;
    MPIX_Queue_result(kName, task, &result, &is_done);
    if (is_done == 0 || result.task != task) MPI_Abort(MPI_COMM_WORLD, 1);
    if (result.first_take >= 0) firsts.push_back(result.first_take);
    end = std::max(end, result.done);
  }
  std::ranges::sort(firsts);
  std::printf("%zu first takes: half by %.3f s, all by %.3f s; then %.0f tasks/s\n", firsts.size(),
              firsts.at(firsts.size() / 2), firsts.back(),
              static_cast<double>(tasks) / (end - Seconds(kTimeForFirstTakes).count()));
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const Clock::time_point instant{std::chrono::seconds(argc > 1 ? std::atoll(argv[1]) : 0)};
  const MPI_Count tasks = argc > 2 ? std::atoll(argv[2]) : 20000;
  if (Clock::now() > instant) {
    std::fputs("the instant had passed when this rank started\n", stderr);
    MPI_Abort(MPI_COMM_WORLD, 2);
  }
  int team = 0, teams = 0, attempt = 0, rank = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm taker = teams > 1 ? MPI_COMM_WORLD : MPI_COMM_SELF;
  MPI_Comm_rank(taker, &rank);
  const auto elapsed = [&] { return Seconds(Clock::now() - instant).count(); };
  std::this_thread::sleep_until(instant);
  for (bool is_first = true;; is_first = false) {
    Result result;
    MPIX_Queue_take(taker, kName, tasks, sizeof result, &result.task);
    if (result.task == MPIX_TASK_NONE) break;
    if (result.task == MPIX_TASK_LAST) {
      if (rank == 0) report(tasks);
      continue;
    }
    if (is_first) {
      result.first_take = elapsed();
      std::this_thread::sleep_until(instant + kTimeForFirstTakes);
    }
    result.done = elapsed();
    MPIX_Queue_done(taker, kName, result.task, &result);
  }
  return MPI_Finalize();
}
