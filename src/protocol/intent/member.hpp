// One rank as a member of one window: whom it knows there, and how it writes to them.
#pragma once

#include <vector>

#include "protocol/intent/host.hpp"

namespace tidelock::protocol::intent {

struct Member {
  Rank arbiter_in(std::uint64_t some_term) const { return ranks[some_term % ranks.size()]; }
  Rank arbiter() const { return arbiter_in(term); }
  bool is_live(Rank other) const { return host.reach_of(other) == wire::Reach::kLive; }
  bool has_failed(Rank other) const { return host.reach_of(other) == wire::Reach::kFailed; }

  // Who would be the arbiter if this machine were lost.
  std::optional<Rank> successor() const {
    for (std::uint64_t later = term; later < term + ranks.size(); ++later) {
      const Rank other = arbiter_in(later);
      if (is_live(other) && !host.is_local(other)) return other;
    }
    return std::nullopt;
  }

  void send(Rank to, wire::IntentRecord record) const {
    if (has_failed(to)) return;
    record.window = window;
    record.term = term;
    wire::put(host.send(wire::header_for<wire::IntentRecord>(rank, to)), record);
  }

  Host& host;
  const Time& now;
  Time hold_limit;
  Rank rank;
  ContextId window;
  std::uint64_t term = 0;   // the latest that it knows of
  std::vector<Rank> ranks;  // all members, in the window's order
};

}  // namespace tidelock::protocol::intent
