#include "launch/plan/allocation.hpp"

#include <cstdlib>

#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

// Slurm writes counts by node as "4(x2),3".
std::vector<Rank> expand_counts(std::string_view text) {
  std::vector<Rank> counts;
  for (const std::string& group : split(text, ",")) {
    const Strings parts = split(group, "(x)");
    const auto number = [&](std::size_t index) {
      return index < parts.size()
                 ? parse_integer(parts[index], "SLURM_TASKS_PER_NODE", 0, kMaxRanks)
                 : 1;
    };
    counts.insert(counts.end(), number(1), number(0));
  }
  return counts;
}

std::vector<HostEntry> slurm_hosts() {
  const char* copies = std::getenv("SLURM_STEP_NUM_TASKS");
  if (copies != nullptr && std::strtol(copies, nullptr, 10) > 1) {
    throw UserError(
        "srun started several copies of mpiexec, and each would run the whole job; "
        "run mpiexec without srun, or give it --hostfile, --self and --key-file");
  }
  std::vector<HostEntry> hosts =
      parse_hosts(output_of({"scontrol", "show", "hostnames"}), "Slurm's node list");
  if (const char* tasks = std::getenv("SLURM_TASKS_PER_NODE")) {
    const std::vector<Rank> counts = expand_counts(tasks);
    for (std::size_t i = 0; i < std::min(hosts.size(), counts.size()); ++i) {
      hosts[i].slots = std::max<Rank>(counts[i], 1);
    }
  }
  return hosts;
}

}  // namespace

bool in_slurm_allocation() {
  return std::getenv("SLURM_JOB_ID") != nullptr && std::getenv("SLURM_JOB_NODELIST") != nullptr;
}

std::vector<HostEntry> allocated_hosts() {
  if (in_slurm_allocation()) return slurm_hosts();
  const char* path = std::getenv("PBS_NODEFILE");
  if (path == nullptr) return {};
  return parse_hosts(read_file(path, "PBS node file"), path);
}

}  // namespace tidelock::launch
