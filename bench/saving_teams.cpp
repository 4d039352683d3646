// Teams with a large state, all of which changes at each step. A step takes a second. The first is
// saved, and the others are offered.
//
//   mpiexec -n N --team-size K ... saving_teams $(date +%s.%N) MIB KIND STEPS [AFTER HOST]...
//
// The first argument is the instant of the launch, and the hosts' clocks must agree. AFTER seconds
// later, the machine whose name ends with HOST crashes. A team that starts again checks what it has
// restored, and prints the time since the last crash. Each team ends with its longest pause, and
// the peak memory of its fullest machine over that machine's state.
#include <mpi-ext.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <thread>

#include "fields.hpp"

namespace {

using Clock = std::chrono::system_clock;
using Seconds = std::chrono::duration<double>;
using Instant = std::chrono::time_point<Clock, Seconds>;

// Returns the instant of the last crash so far. A machine's processes form one group.
Instant plan_crashes(Instant launch, std::span<char*> pairs) {
  std::string host(MPI_MAX_PROCESSOR_NAME, '\0');
  int length = 0;
  MPI_Get_processor_name(host.data(), &length);
  Instant last = launch;
  for (; pairs.size() >= 2; pairs = pairs.subspan(2)) {
    const Instant crash = launch + Seconds(std::stod(pairs[0]));
    if (crash < Clock::now()) last = crash;
    if (!host.substr(0, length).ends_with(pairs[1])) continue;
    std::thread([crash] {
      std::this_thread::sleep_until(crash);
      kill(0, SIGKILL);
    }).detach();
  }
  return last;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc < 5) MPI_Abort(MPI_COMM_WORLD, 2);
  const Instant crash =
      plan_crashes(Instant(Seconds(std::stod(argv[1]))), std::span(argv, argc).subspan(5));
  int team = 0;
  int teams = 0;
  int attempt = 0;
  int me = 0;
  MPIX_Team_info(&team, &teams, &attempt);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  const double bytes = std::stod(argv[2]) * (1 << 20);
  const auto count = static_cast<std::size_t>(bytes) / sizeof(double);
  const auto cells = std::make_unique_for_overwrite<double[]>(count);
  const std::span state(cells.get(), count);
  const Fields fields(argv[3], 1000 * team + me);
  const std::string name = "team " + std::to_string(team);
  MPIX_State_protect("state", state.data(), std::ssize(state), MPI_DOUBLE);

  MPI_Count step = 0;
  const Instant started = Clock::now();
  MPIX_State_restore(MPI_COMM_WORLD, name.c_str(), &step);
  if (me == 0 && attempt > 1) {
    std::printf("team %d started %.2f s after the crash, and had step %lld after %.2f s\n", team,
                Seconds(started - crash).count(), static_cast<long long>(step),
                Seconds(Clock::now() - crash).count());
    static_cast<void>(std::fflush(stdout));
  }
  if (step >= 0) fields.check(state, step);
  double pause = 0;
  int neighbours = 1;
  while (++step < std::stoi(argv[4])) {
    const Instant began = Clock::now();
    fields.fill(state, step);
    std::this_thread::sleep_until(began + Seconds(1));
    neighbours = std::max(neighbours, ranks_of_engine());
    const double offered = MPI_Wtime();
    (step == 0 ? MPIX_State_save : MPIX_State_offer)(MPI_COMM_WORLD, name.c_str(), step);
    if (step > 0) pause = std::max(pause, MPI_Wtime() - offered);
  }
  std::array most{pause, 1 + engine_peak_bytes() / (neighbours * bytes)};
  MPI_Allreduce(MPI_IN_PLACE, most.data(), 2, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  if (me == 0) std::printf("team %d: longest pause %.2f s, peak %.2f\n", team, most[0], most[1]);
  MPI_Finalize();
}
