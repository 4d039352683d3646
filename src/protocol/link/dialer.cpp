#include "protocol/link/dialer.hpp"

#include <algorithm>

namespace tidelock::protocol {

// TCP backs off for as long as a cut lasted, so a new connection resumes sooner than an old one.
std::optional<std::uint64_t> Dialer::dial_if_due(const Link& link, bool connected, bool peer_live,
                                                 Time now, const std::function<Path()>& path) {
  if (!connected && !link.stalled_since() && !link.out.has_unsent() && !link.out.waiting_since()) {
    return std::nullopt;
  }
  const Time since = connected ? std::max(link.stalled_since().value_or(now), adopted_at_) : now;
  const bool is_stuck = !connected || now - since >= timing::kProbeEvery;
  const Time waited = now - (connected ? std::max(dialed_at_, since) : dialed_at_);
  // A connection that has timed out is not trusted again in this stall. One retry may get through
  // and end the timeouts, while the rest still waits for TCP's timers at either end.
  const auto is_lossy = [&] {
    const Path seen = path();
    if (seen <= Path::kLosing) lost_at_ = now;
    return seen != Path::kGreeting && lost_at_ >= since;
  };
  // The path to a live peer may be back for only a moment. A dial costs one packet until it is.
  const bool is_due = is_stuck ? waited >= std::max(timing::kRedialEvery, 2 * link.pace()) ||
                                     (waited >= link.pace() && peer_live && is_lossy())
                               : peer_live && waits_behind_back_off(link, now, path);
  if (!is_due) return std::nullopt;
  dialed_at_ = now;
  return ++newest_dial_number_;
}

// A cut may have begun long before the link stalls: all that it lost was an acknowledgment, or the
// peer's bytes have restarted the stall.
bool Dialer::waits_behind_back_off(const Link& link, Time now, const std::function<Path()>& path) {
  const Time since = link.stalled_since().value_or(link.out.waiting_since().value_or(now));
  if (now - since < timing::kTick || now - std::max(dialed_at_, checked_at_) < link.pace()) {
    return false;
  }
  checked_at_ = now;
  return path() == Path::kBackedOff;
}

void Dialer::watch_traffic(Link& link, PathLoad& path, Time now,
                           const std::function<std::uint64_t()>& carried) {
  constexpr std::uint64_t kMoreThanProbes = 4096;
  link.announce_full_path(path.is_full(now));
  const std::optional<Time> stalled_since = link.stalled_since();
  if (!stalled_since || now - looked_at_ < timing::kProbeEvery / 4) return;
  const bool is_first = std::exchange(looked_at_, now) < std::max(*stalled_since, adopted_at_);
  const std::uint64_t bytes = carried();
  if (!is_first && bytes < carried_ + kMoreThanProbes) return;  // a closed connection counts 0
  if (!is_first) link.moved(bytes - carried_, now, path);
  carried_ = bytes;
}

bool Dialer::adopt(std::uint64_t dial_number, MachineId from, bool connected, Time now) {
  const std::pair offered(dial_number, from);
  newest_dial_number_ = std::max(newest_dial_number_, dial_number);
  if (connected && offered < adopted_) return false;
  adopted_ = offered;
  adopted_at_ = now;
  return true;
}

}  // namespace tidelock::protocol
