#include "launch/machine/binding.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <map>

#include "base/fd.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

// Text that is the same for all processors of one unit.
std::string unit_of(int processor, const std::string& unit) {
  std::string folder = fmt::format("/sys/devices/system/cpu/cpu{}", processor);
  if (unit == "hwthread") return folder;
  if (unit == "numa") {
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (entry.path().filename().string().starts_with("node")) return entry.path().filename();
    }
    return {};
  }
  const char* list = unit == "core" ? "thread_siblings_list" : "core_siblings_list";
  return read_file(fmt::format("{}/topology/{}", folder, list), "processor topology");
}

// The processors that this process may use, grouped by the unit of --bind-to. Empty for "none".
std::vector<cpu_set_t> processor_groups(const std::string& unit) {
  if (unit == "none") return {};
  cpu_set_t allowed;
  checked(sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  std::vector<cpu_set_t> groups;
  std::map<std::string, std::size_t> places;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (!CPU_ISSET(processor, &allowed)) continue;
    const auto [place, is_new] = places.try_emplace(unit_of(processor, unit), groups.size());
    if (is_new) groups.emplace_back();
    CPU_SET(processor, &groups[place->second]);
  }
  return groups;
}

}  // namespace

Binding::Binding(const Plan& plan, MachineId machine)
    : automatic_(plan.bind_to == "auto"),
      stand_in_(plan.stand_ins),
      ranks_on_host_(stand_in_ ? plan.machine_of.size() : plan.ranks_on(machine).size()),
      groups_(processor_groups(automatic_ ? "hwthread" : plan.bind_to)) {}

std::optional<cpu_set_t> Binding::processors_for(Rank rank, std::size_t place) const {
  if (groups_.empty()) return std::nullopt;
  const std::size_t place_on_host = stand_in_ ? rank : place;
  if (!automatic_) return groups_[place_on_host % groups_.size()];
  if (ranks_on_host_ < groups_.size()) return std::nullopt;
  // The kernel cannot tell a rank that polls from one that computes, and stacks them badly.
  return groups_[place_on_host * groups_.size() / ranks_on_host_];
}

}  // namespace tidelock::launch
