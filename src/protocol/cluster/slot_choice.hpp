// Where the ranks of a new world should go.
#pragma once

#include <vector>

#include "base/directory.hpp"

namespace tidelock::protocol::cluster {

// The free slots of one machine that may take new ranks.
struct Room {
  std::vector<SlotRun> runs;
  bool is_slow = false;
  bool has_group = false;  // some of the living ranks that the new ones will work with
  std::uint32_t times_slow = 0;

  std::uint32_t slots() const;
};

// Lists slots for `size` ranks, the best first, and then some more in case rivals take those. The
// list is empty if there are too few. Different tokens break ties differently.
std::vector<SlotRun> choose_slots(const std::vector<Room>& rooms, std::uint32_t size,
                                  std::uint64_t token);

}  // namespace tidelock::protocol::cluster
