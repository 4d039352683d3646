#include "base/kernel_times.hpp"

#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
#include <sstream>

namespace tidelock {

std::optional<ThreadTimes> times_of_thread(const std::string& folder) {
  Time::rep running = 0;
  Time::rep ready = 0;
  if (!(std::ifstream(folder + "/schedstat") >> running >> ready)) return {};
  return ThreadTimes{Time(running), Time(ready)};
}

std::optional<Time> time_of_process(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) != 0 || clock_gettime(clock, &used) != 0) return {};
  return used.tv_sec * 1s + Time(used.tv_nsec);
}

std::map<int, CoreTimes> times_of_cores() {
  const Time tick = Time(1s) / sysconf(_SC_CLK_TCK);
  std::map<int, CoreTimes> cores;
  std::ifstream table("/proc/stat");
  std::string line;
  std::getline(table, line);  // the sum
  while (std::getline(table, line) && line.starts_with("cpu")) {
    std::istringstream fields(line.substr(3));
    int core = 0;
    std::array<std::int64_t, 8> ticks{};
    fields >> core;
    for (std::int64_t& each : ticks) fields >> each;
    const auto [user, nice, kernel, idle, for_disk, interrupts, soft_interrupts, stolen] = ticks;
    cores[core] = {(user + nice + kernel + interrupts + soft_interrupts) * tick, idle * tick,
                   for_disk * tick, stolen * tick};
  }
  return cores;
}

}  // namespace tidelock
