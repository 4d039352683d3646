// One rank as a member of one window: whom it knows there, and how it writes to them.
#pragma once

#include <vector>

#include "protocol/intent/host.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol::intent {

struct Member {
  Rank arbiter_in(std::uint64_t some_term) const { return ranks[some_term % ranks.size()]; }
  Rank arbiter() const { return arbiter_in(term); }
  bool is_live(Rank other) const { return host.reach_of(other) == wire::Reach::kLive; }
  bool has_failed(Rank other) const { return host.reach_of(other) == wire::Reach::kFailed; }

  // The next term whose arbiter is live, and on neither rank's machine.
  std::optional<std::uint64_t> term_apart_from(Rank one, Rank other) const {
    for (std::uint64_t later = term + 1; later < term + ranks.size(); ++later) {
      if (!is_live(arbiter_in(later))) continue;
      const MachineId machine = host.machine_of(arbiter_in(later));
      if (machine != host.machine_of(one) && machine != host.machine_of(other)) return later;
    }
    return std::nullopt;
  }

  // Who would be the arbiter if the present one's machine were lost.
  std::optional<Rank> successor() const {
    const auto later = term_apart_from(arbiter(), arbiter());
    return later ? std::optional(arbiter_in(*later)) : std::nullopt;
  }

  // A pair that has never connected is given up only after --expel-after. A third machine can
  // arbitrate for both sooner. The time doubles, in case every first connection is that slow.
  Time detour_after() const { return timing::kDetourAfter * (1 << std::min<int>(detours, 16)); }

  void send(Rank to, wire::IntentRecord record) const {
    if (has_failed(to)) return;
    record.window = window;
    record.term = term;
    record.detours = detours;
    wire::put(host.send(wire::header_for<wire::IntentRecord>(rank, to)), record);
  }

  Host& host;
  const Time& now;
  Time hold_limit;
  Rank rank;
  ContextId window;
  std::uint64_t term = 0;    // the latest that it knows of
  std::vector<Rank> ranks;   // all members, in the window's order
  std::uint8_t detours = 0;  // that led to this term, until it has brought a grant
};

}  // namespace tidelock::protocol::intent
