// Which machines hold a named, replicated thing. The job decides each change in a view, so every
// machine knows every name, and has the same series of placements for it.
#pragma once

#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::protocol::mirror {

using Version = std::uint64_t;  // counts up from 1 for each name

struct Placement {
  enum class Fate : std::uint8_t {
    kHeld,
    kRead,  // is held, and begins as an earlier job left it
    kLost,
    kUnreadable,  // what an earlier job left could not be read, until kRead tries again
    kDropped,
  };

  bool operator==(const Placement&) const = default;
  bool is_held() const { return fate <= Fate::kRead; }

  std::string name;
  Version version = 0;  // it counts only if this follows that of the name's last placement
  Fate fate{};
  std::uint8_t use = 0;  // what it is, in the numbers of those who use it
  // Each has all that was ever committed. The first is the host.
  std::vector<MachineId> holders;
};

}  // namespace tidelock::protocol::mirror
