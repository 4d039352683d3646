#include "protocol/link/dialer.hpp"

#include <algorithm>

namespace tidelock::protocol {
namespace {

constexpr std::uint64_t kMoreThanProbes = 4096;
// Connections that end within the length of one frame may carry the same bytes for ever. They are
// also all that a very lossy path has, and a machine may have thousands.
constexpr int kMostShortConnections = 3;

}  // namespace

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
  const auto is_urgent = [&] {
    return is_stuck ? waited >= std::max(timing::kRedialEvery, 2 * link.pace()) ||
                          (waited >= link.pace() && peer_live && is_lossy())
                    : peer_live && waits_behind_back_off(link, now, path);
  };
  // Behind a full path TCP times out all the time. A new connection would cross the queue twice
  // before it carried anything, and lose what the old one has under way.
  const bool may_be_queueing =
      link.is_behind_full_path() &&
      ((connected && now - since < timing::kSilenceLimit) ||
       (dialed_at_ > adopted_at_ && now - dialed_at_ < timing::kHandshakeLimit));
  const bool is_due = !may_be_queueing && is_urgent();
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

void Dialer::watch_traffic(Link& link, PathLoad& path, bool is_within_frame, Now now,
                           const std::function<Traffic()>& traffic) {
  const Time running = now.running;
  if (is_within_frame) link.check(now);  // or a machine that only receives would never be late
  if (!link.stuck_since()) short_connections_ = 0;
  const std::optional<Time> stalled_since = link.stalled_since();
  if (!stalled_since) looked_at_ = kLongAgo;
  if (!stalled_since || running - looked_at_ < timing::kProbeEvery / 4) return;

  const auto [carried, unsent] = traffic();
  if (std::exchange(looked_at_, running) == kLongAgo) {
    carried_at_first_ = carried_at_move_ = carried_ = carried;
  }
  if (carried <= carried_) return;  // a closed connection counts 0
  carried_ = carried;
  link.stirred(running);
  if (carried - carried_at_first_ > kMaxFramePayload) short_connections_ = 0;

  if (carried - carried_at_move_ < kMoreThanProbes) return;
  const std::uint64_t bytes = carried - std::exchange(carried_at_move_, carried);
  link.moved(running);
  if (link.is_late(running) && short_connections_ <= kMostShortConnections) {
    path.carried(bytes, is_within_frame || unsent >= kMoreThanProbes, running);
  }
}

bool Dialer::adopt(std::uint64_t dial_number, MachineId from, bool connected, Time now) {
  const std::pair offered(dial_number, from);
  newest_dial_number_ = std::max(newest_dial_number_, dial_number);
  if (connected && offered < adopted_) return false;
  adopted_ = offered;
  adopted_at_ = now;
  looked_at_ = kLongAgo;
  if (std::exchange(carried_at_move_, carried_at_first_) > carried_at_first_) ++short_connections_;
  return true;
}

}  // namespace tidelock::protocol
