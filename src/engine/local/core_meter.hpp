// Reads from the kernel where the time of this machine's cores has gone. For the control thread.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>

#include "base/proc.hpp"
#include "protocol/health/cores.hpp"

namespace tidelock::engine {

class CoreMeter {
 public:
  CoreMeter();

  // The engine's tick came so much too late, whether the thread was stopped asleep or at work.
  void overslept(Time late) { overslept_ += late; }
  // Covers the time since the last call. What the kernel does not tell counts as no loss.
  protocol::health::CoreReading read(const std::vector<pid_t>& ranks);

 private:
  enum class Counter : std::uint8_t { kUsed, kRunning, kWaiting, kIdle, kStolen };
  using Totals = std::map<std::pair<Counter, int>, Time>;  // of a process, a thread or a core

  // The counter's growth for each second since the last reading, if it was read then.
  std::optional<double> rate(Counter counter, int subject, Time total);
  void read_process(pid_t process, protocol::health::CoreReading& reading);
  void read_thread(const ThreadEntry& entry, protocol::health::CoreReading& reading);
  void read_cores(protocol::health::CoreReading& reading);

  std::uint32_t kernel_;
  std::set<int> cores_;  // of the ranks, or of the last that ran here
  std::size_t most_ranks_ = 0;
  Time read_at_{};
  Time length_{};
  Time overslept_{};
  Totals before_;
  Totals totals_;
};

}  // namespace tidelock::engine
