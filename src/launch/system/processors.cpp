#include "launch/system/processors.hpp"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

// A number that is the same for all processors of one unit. Where a container hides the topology,
// each processor is a core, and all are on one node.
int unit_of(int processor, const std::string& unit) {
  if (unit == "hwthread") return processor;
  const std::string folder = formatted("/sys/devices/system/cpu/cpu{}", processor);
  if (unit == "numa") {
    std::error_code hidden;
    for (const auto& entry : std::filesystem::directory_iterator(folder, hidden)) {
      const std::string name = entry.path().filename();
      if (name.starts_with("node")) return std::stoi(name.substr(4));
    }
    return 0;
  }
  const char* list = unit == "core" ? "thread_siblings_list" : "core_siblings_list";
  int first = 0;
  return std::ifstream(formatted("{}/topology/{}", folder, list)) >> first ? first : processor;
}

}  // namespace

std::vector<Processors> processors_by(const std::string& unit) {
  std::map<int, Processors> by_unit;
  for (const int processor : allowed_processors()) {
    by_unit[unit_of(processor, unit)].push_back(processor);
  }
  std::multimap<int, Processors> by_node;
  for (const auto& [number, group] : by_unit) by_node.emplace(unit_of(group[0], "numa"), group);
  std::vector<Processors> groups;
  groups.reserve(by_node.size());
  for (const auto& [node, group] : by_node) groups.push_back(group);
  return groups;
}

}  // namespace tidelock::launch
