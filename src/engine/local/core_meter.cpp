#include "engine/local/core_meter.hpp"

#include <unistd.h>

#include <fstream>

#include "base/affinity.hpp"
#include "base/clock.hpp"
#include "base/format.hpp"
#include "base/kernel_times.hpp"
#include "base/proc.hpp"
#include "engine/local/control_groups.hpp"

namespace tidelock::engine {
namespace {

using protocol::health::CoreReading;

std::uint32_t kernel_id() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  return static_cast<std::uint32_t>(std::hash<std::string>{}(boot));
}

std::set<int> cores_of(const std::vector<pid_t>& processes) {
  ProcessorMask all{};
  for (const pid_t process : processes) {
    ProcessorMask mask{};
    sched_getaffinity(process, sizeof mask, mask.data());  // it may just have ended
    CPU_OR_S(sizeof all, all.data(), all.data(), mask.data());
  }
  std::set<int> cores;
  for (int core = 0; core < kMostProcessors; ++core) {
    if (CPU_ISSET_S(core, sizeof all, all.data())) cores.insert(core);
  }
  return cores;
}

double share(Time part, Time whole) {
  return static_cast<double>(part.count()) / static_cast<double>(whole.count());
}

}  // namespace

CoreMeter::CoreMeter() : kernel_(kernel_id()), cores_(cores_of({getpid()})) {}

std::optional<double> CoreMeter::rate(Counter counter, int subject, Time total) {
  totals_[{counter, subject}] = total;
  const auto found = before_.find({counter, subject});
  if (found == before_.end()) return std::nullopt;
  return share(total - found->second, length_);
}

void CoreMeter::read_process(pid_t process, CoreReading& reading) {
  if (const auto used = time_of_process(process))
    reading.used += rate(Counter::kUsed, process, *used).value_or(0);
}

void CoreMeter::read_thread(const ThreadEntry& entry, CoreReading& reading) {
  const auto& [thread, folder] = entry;
  const std::optional<ThreadTimes> times = times_of_thread(folder);
  if (!times) return;
  const double waiting = rate(Counter::kWaiting, thread, times->ready).value_or(0);
  const double running = rate(Counter::kRunning, thread, times->running).value_or(0);
  reading.running += running;
  reading.waiting += waiting;
  if (thread == getpid()) reading.stopped = share(overslept_, length_) - waiting - running;
}

// Time that a hypervisor takes from a core is a wait which no thread counts.
void CoreMeter::read_cores(CoreReading& reading) {
  for (const int core : cores_) reading.cores |= std::uint64_t{1} << core % CoreReading::kBits;
  for (const auto& [core, times] : times_of_cores()) {
    const std::size_t bit = core % CoreReading::kBits;
    const bool is_own = cores_.contains(core);
    if (!is_own && (reading.cores >> bit & 1) != 0) continue;
    const Time idle = times.idle + times.for_disk;
    reading.busy[bit] += 1 - rate(Counter::kIdle, core, idle).value_or(1);
    if (!is_own) continue;
    const double stolen = rate(Counter::kStolen, core, times.stolen).value_or(0);
    reading.waiting += stolen;
  }
}

CoreReading CoreMeter::read(const std::vector<pid_t>& ranks) {
  const Time now = read_clock();
  length_ = now - std::exchange(read_at_, now);
  before_ = std::exchange(totals_, {});
  if (std::set<int> cores = cores_of(ranks); !cores.empty()) cores_ = std::move(cores);
  most_ranks_ = std::max(most_ranks_, ranks.size());

  CoreReading reading{.kernel = kernel_,
                      .core_count = cores_.size(),
                      .ranks = most_ranks_,
                      .quota = processor_quota(ranks.empty() ? getpid() : ranks[0])};
  for (const pid_t rank : ranks) {
    read_process(rank, reading);
    read_thread({rank, proc_folder(rank)}, reading);
  }
  read_process(getpid(), reading);
  for (const ThreadEntry& thread : threads_of(getpid())) read_thread(thread, reading);
  read_cores(reading);
  overslept_ = 0s;
  return reading;
}

}  // namespace tidelock::engine
