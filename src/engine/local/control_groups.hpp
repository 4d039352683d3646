// The control groups that bound a process's memory and processor time, in either of their versions.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace tidelock::engine {

struct ControlGroup {
  std::int64_t limit;    // above which the kernel kills
  std::int64_t ceiling;  // above which it kills, or slows down whoever allocates
  std::filesystem::path usage;
  std::array<std::string_view, 2> caches;  // in memory.stat: what it would rather drop
};

// The machine's memory, without swap.
std::int64_t machine_memory();

// Those of this process and above it that are smaller than the machine.
std::vector<ControlGroup> limiting_groups();

// The least of the quotas above the process, in cores.
std::optional<double> processor_quota(pid_t process);

}  // namespace tidelock::engine
