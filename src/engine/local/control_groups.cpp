#include "engine/local/control_groups.hpp"

#include <sys/sysinfo.h>

#include <fstream>

namespace tidelock::engine {

std::int64_t machine_memory() {
  struct sysinfo host {};
  sysinfo(&host);
  return static_cast<std::int64_t>(host.totalram * host.mem_unit);
}

std::vector<ControlGroup> limiting_groups() {
  std::vector<ControlGroup> groups;
  std::ifstream list("/proc/self/cgroup");
  for (std::string line; std::getline(list, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && line.find(":memory:") == std::string::npos) continue;
    const std::filesystem::path root = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (std::filesystem::path group = line.substr(line.find('/') + 1);;
         group = group.parent_path()) {
      std::ifstream file(root / group / (unified ? "memory.max" : "memory.limit_in_bytes"));
      if (std::int64_t limit = 0; file >> limit && limit < machine_memory()) {
        groups.push_back({limit,
                          root / group / (unified ? "memory.current" : "memory.usage_in_bytes"),
                          unified ? "inactive_file" : "total_inactive_file"});
      }
      if (group.empty()) break;
    }
  }
  return groups;
}

}  // namespace tidelock::engine
