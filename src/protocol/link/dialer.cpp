#include "protocol/link/dialer.hpp"

#include <algorithm>

namespace tidelock::protocol {
namespace {

constexpr Time kFirstGap = 500ms;
// Calls are waiting, a cut may just have healed, and TCP repeats a lost dial only after a second.
constexpr Time kGapWhileLive = 500ms;
// If both ends dialled, one connection may be reset in favour of one that is about to arrive.
constexpr Time kGapAfterAdopting = 40ms;

}  // namespace

std::optional<std::uint64_t> Dialer::dial_if_due(const Link& link, bool connected, bool peer_live,
                                                 Time now) {
  if (connected) {
    const auto stalled = link.stalled_since();
    if (!stalled || now - std::max(*stalled, adopted_at_) < kRedialEvery) return std::nullopt;
    if (now - dialed_at_ < (peer_live ? kGapWhileLive : kRedialEvery)) return std::nullopt;
  } else if (now - dialed_at_ < gap_ || (!link.out.has_unsent() && !link.out.waiting_since())) {
    return std::nullopt;
  }
  dialed_at_ = now;
  gap_ = std::clamp(2 * gap_, kFirstGap, kRedialEvery);
  return ++newest_generation_;
}

bool Dialer::adopt(std::uint64_t generation, MachineId from, bool connected, Time now) {
  const std::pair offered(generation, from);
  newest_generation_ = std::max(newest_generation_, generation);
  if (connected && offered < adopted_) return false;
  adopted_ = offered;
  adopted_at_ = dialed_at_ = now;
  gap_ = kGapAfterAdopting;
  return true;
}

}  // namespace tidelock::protocol
