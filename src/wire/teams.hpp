// What an engine shows its ranks of other worlds and teams, of which they get no records.
#pragma once

#include <atomic>
#include <cstdint>

namespace tidelock::wire {

// As the machines have agreed. An attempt has succeeded only if its team or member is done.
enum class WorldFate : std::uint32_t { kRunning, kSucceeded, kFailed };

struct alignas(8) TeamState {
  enum class Stage : std::uint16_t {
    kStarting,  // its next attempt is on its way
    kWaiting,   // for slots, as this machine finds
    kRunning,
    kDone,
  };

  std::uint32_t attempt = 0;  // the latest that has started
  Stage stage = Stage::kStarting;
  std::uint16_t has_waited = 0;  // for slots, before that attempt
};
static_assert(sizeof(TeamState) == 8 && std::atomic<TeamState>::is_always_lock_free);

}  // namespace tidelock::wire
