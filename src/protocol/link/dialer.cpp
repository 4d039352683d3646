#include "protocol/link/dialer.hpp"

#include <algorithm>

namespace tidelock::protocol {
namespace {

constexpr Time kFirstGap = 500ms;
// Calls are waiting, a cut may just have healed, and TCP repeats a lost dial only after a second.
constexpr Time kGapWhileLive = 500ms;
// The path may be back for only a moment. A dial then costs one packet until it is.
constexpr Time kHurryAfter = 1s;
constexpr Time kHurriedGap = 100ms;
constexpr Time kHurriedPatience = 5 * kHurriedGap;  // bounds the descriptors for each peer
// If both ends dialled, one connection may be reset in favour of one that is about to arrive.
constexpr Time kGapAfterAdopting = 40ms;

}  // namespace

std::optional<Dialer::Dial> Dialer::dial_if_due(const Link& link, Stream stream, bool peer_live,
                                                Time now) {
  const bool hurry = peer_live && stream == Stream::kLosing;
  Time gap = hurry ? kHurriedGap : peer_live ? kGapWhileLive : kRedialEvery;
  if (stream == Stream::kNone) {
    if (!link.out.has_unsent() && !link.out.waiting_since()) return std::nullopt;
    // On a slow path, a dial now would displace the connection that is about to arrive, and so on.
    if (now - adopted_at_ < kRedialEvery && now - connected_at_ < rival_lag_) return std::nullopt;
    gap = std::min(gap, gap_);
  } else {
    connected_at_ = now;
    const Time stalled_for = now - std::max(link.stalled_since().value_or(now), adopted_at_);
    if (stalled_for < (hurry ? kHurryAfter : kRedialEvery)) return std::nullopt;
  }
  if (now - dialed_at_ < gap) return std::nullopt;
  dialed_at_ = now;
  gap_ = std::clamp(2 * gap_, kFirstGap, kRedialEvery);
  return Dial{++newest_generation_, hurry ? kHurriedPatience : kHandshakeLimit};
}

bool Dialer::adopt(std::uint64_t generation, MachineId from, bool connected, Time now) {
  const std::pair offered(generation, from);
  newest_generation_ = std::max(newest_generation_, generation);
  if (connected && offered < adopted_) return false;
  rival_lag_ = generation == adopted_.first ? std::min(now - adopted_at_, kGapWhileLive) : 0s;
  adopted_ = offered;
  adopted_at_ = dialed_at_ = connected_at_ = now;
  gap_ = kGapAfterAdopting;
  return true;
}

}  // namespace tidelock::protocol
