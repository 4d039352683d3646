// The control groups that bound this process's memory, in either of their versions.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

namespace tidelock::engine {

struct ControlGroup {
  std::int64_t limit;
  std::filesystem::path usage;
  std::string_view cache;  // in memory.stat: what the kernel would rather drop
};

// The machine's memory, without swap.
std::int64_t machine_memory();

// Those of this process and above it that are smaller than the machine.
std::vector<ControlGroup> limiting_groups();

}  // namespace tidelock::engine
