// A fault that only makes machines slow. It excuses nothing that the other checkers look for.
#pragma once

#include <set>

#include "base/ids.hpp"
#include "protocol/health/machine_health.hpp"

namespace tidelock::simulator {

struct Slowdown {
  static constexpr int kIn = 1;
  static constexpr int kOut = 2;

  // A thin link has 5 Mbit/s, and a starved machine runs 5% of the time.
  protocol::Slowness::Cause cause{};
  Time delay{};
  double loss = 0.2;
  int ways = kIn | kOut;  // of the packets that suffer
  std::set<MachineId> machines;
  Time from{};
  Time work_leaves{};  // until then, the machines' ranks use all that they can get
  Time until{};

  bool strikes(MachineId machine, Time now) const {
    return from <= now && now < until && machines.contains(machine);
  }
};

}  // namespace tidelock::simulator
