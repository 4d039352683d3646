#include "engine/local/control_groups.hpp"

#include <unistd.h>

#include <sys/sysinfo.h>

#include <algorithm>
#include <fstream>

#include "base/format.hpp"
#include "base/proc.hpp"

namespace tidelock::engine {
namespace {

struct Folder {
  std::filesystem::path path;
  bool unified;
};

std::vector<Folder> folders_above(pid_t process, const std::string& controller) {
  std::vector<Folder> folders;
  std::ifstream list(proc_folder(process) + "/cgroup");
  for (std::string line; std::getline(list, line);) {
    const bool unified = line.starts_with("0::");
    std::string controllers = line.substr(0, line.find('/'));
    std::ranges::replace(controllers, ',', ':');
    if (!unified && controllers.find(formatted(":{}:", controller)) == std::string::npos) continue;
    const auto root = std::filesystem::path("/sys/fs/cgroup") / (unified ? "" : controller);
    for (std::filesystem::path group = line.substr(line.find('/') + 1);;
         group = group.parent_path()) {
      folders.push_back({root / group, unified});
      if (group.empty()) break;
    }
  }
  return folders;
}

}  // namespace

std::int64_t machine_memory() {
  struct sysinfo host {};
  sysinfo(&host);
  return static_cast<std::int64_t>(host.totalram * host.mem_unit);
}

std::vector<ControlGroup> limiting_groups() {
  std::vector<ControlGroup> groups;
  for (const auto& [folder, unified] : folders_above(getpid(), "memory")) {
    const auto bound = [&folder = folder](const char* name) {
      std::int64_t bytes = 0;
      return std::ifstream(folder / name) >> bytes ? std::min(bytes, machine_memory())
                                                   : machine_memory();
    };
    const std::int64_t limit = bound(unified ? "memory.max" : "memory.limit_in_bytes");
    const std::int64_t ceiling = std::min(limit, bound("memory.high"));
    if (ceiling == machine_memory()) continue;
    if (unified) {
      groups.push_back(
          {limit, ceiling, folder / "memory.current", {"inactive_file", "active_file"}});
    } else {
      groups.push_back({limit,
                        ceiling,
                        folder / "memory.usage_in_bytes",
                        {"total_inactive_file", "total_active_file"}});
    }
  }
  return groups;
}

std::optional<double> processor_quota(pid_t process) {
  std::optional<double> least;
  for (const auto& [folder, unified] : folders_above(process, "cpu")) {
    double quota = 0;
    double period = 0;
    if (unified) {
      std::ifstream(folder / "cpu.max") >> quota >> period;
    } else {
      std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
      std::ifstream(folder / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) least = std::min(least.value_or(quota / period), quota / period);
  }
  return least;
}

}  // namespace tidelock::engine
