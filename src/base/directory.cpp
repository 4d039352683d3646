#include "base/directory.hpp"

#include <algorithm>

namespace tidelock {

Directory::Directory(const Job& start)
    : start_(start), machines_(0, start.machines.size()), ranks_(0, start.machine_of.size()) {
  std::vector<std::uint32_t> used(start.machines.size());
  for (const MachineId id : start.machine_of) ranks_.push_back({id, SlotId{used[id]++}});
  for (MachineEntry entry : start.machines) {
    entry.slots = std::max(entry.slots, used[machines()]);
    machines_.push_back(std::move(entry));
  }
}

}  // namespace tidelock
