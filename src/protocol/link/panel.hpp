// Machines behind one bad uplink pass their trials with each other. So the best two grades take
// runs of trials with most of a panel, which is spread evenly over the job and includes this
// machine.
//
// Every `now` is running time.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/ids.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

class Panel {
 public:
  // Its other members. `others` are the job's machines, from the one after this and round.
  static std::vector<MachineId> among(const std::vector<MachineId>& others) {
    const std::size_t all = others.size() + 1;
    const std::size_t size = std::min(all, kSize);
    std::vector<MachineId> members;
    for (std::size_t seat = 1; seat < size; ++seat)
      members.push_back(others[seat * all / size - 1]);
    return members;
  }

  void note_run(MachineId witness, Time now) { passed_at_[witness] = now; }

  bool has_majority(const std::vector<MachineId>& members, Time now) const {
    const std::size_t passed = std::ranges::count_if(members, [&](MachineId each) {
      return passed_at_.contains(each) && now - passed_at_.at(each) < timing::kStallLimit;
    });
    return 2 * (passed + 1) > members.size() + 1;
  }

 private:
  static constexpr std::size_t kSize = 9;

  std::map<MachineId, Time> passed_at_;
};

}  // namespace tidelock::protocol
