// The members that an operator has stopped, until they are resumed or the run ends. No I/O.
//
// Each order is news, so it reaches machines that were silent and those that join. A member's
// highest order counts, whichever arrives first.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace tidelock::protocol::ensemble {

// A member is spared on every machine that answers before it is resumed on any, so that none of
// those stops the attempt that follows.
enum class Hold : std::uint8_t { kResumed, kStopped, kSpared };

// An order is a number, whose remainder gives its Hold. There is none before the first, 0.
inline constexpr std::uint32_t kHolds = 3;
constexpr Hold hold_of(std::uint32_t order) { return static_cast<Hold>(order % kHolds); }
constexpr std::uint32_t order_after(std::uint32_t last, Hold hold) {
  return (last / kHolds + 1) * kHolds + static_cast<std::uint32_t>(hold);
}

class Holds {
 public:
  static constexpr const char* kReason = "tidelock stop held it back";

  void take(std::uint32_t member, std::uint32_t order) {
    orders_[member] = std::max(last_order(member), order);
  }

  std::uint32_t last_order(std::uint32_t member) const {
    const auto found = orders_.find(member);
    return found != orders_.end() ? found->second : 0;
  }
  bool is_held(std::uint32_t member) const { return hold_of(last_order(member)) != Hold::kResumed; }
  bool must_stop(std::uint32_t member) const {
    return hold_of(last_order(member)) == Hold::kStopped;
  }

 private:
  std::map<std::uint32_t, std::uint32_t> orders_;
};

}  // namespace tidelock::protocol::ensemble
