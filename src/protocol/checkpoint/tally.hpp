// What some ranks have yet to save before they may be ended. Two merge to the same in either order.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tidelock::protocol::checkpoint {

struct Tally {
  // For ranks that have yet to be heard, and for those that should have been by now.
  static Tally pending() { return {.is_unsaved = 1}; }
  static Tally unknown() { return {.lowest = 0, .highest = UINT64_MAX, .is_unsaved = 1}; }

  void merge(const Tally& other) {
    lowest = std::min(lowest, other.lowest);
    highest = std::max(highest, other.highest);
    is_unsaved |= other.is_unsaved;
    is_busy |= other.is_busy;
    has_stopped |= other.has_stopped;
    is_finishing |= other.is_finishing;
  }
  bool has_unbegun() const { return lowest <= highest; }
  // A world whose offers have ended with its work had better run to its end.
  bool is_saved() const {
    return is_unsaved == 0 && (has_stopped != 0 ? is_busy : is_finishing) == 0;
  }

  // The hashes of two of the names whose saves have yet to begin. Their ranks may need any other.
  std::uint64_t lowest = UINT64_MAX;
  std::uint64_t highest = 0;
  std::uint16_t is_unsaved = 0;
  std::uint16_t is_busy = 0;       // some rank may be writing the steps that others have saved
  std::uint16_t has_stopped = 0;   // some rank has made a last save, or is between two tasks
  std::uint16_t is_finishing = 0;  // some rank has finalized
};

}  // namespace tidelock::protocol::checkpoint
