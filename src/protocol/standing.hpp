// Whether this machine is still a member of the job, for those who must not act on stale knowledge.
//
// A question gets a ticket, and is settled once a majority has vouched for this machine after it
// was asked. That needs no clock. In a large job it would have every machine talk to every other,
// so there a lease stands in.
#pragma once

#include <deque>

#include "protocol/cluster/membership.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol {

class Standing {
 public:
  using Ticket = std::uint64_t;  // counts up from 1

  // Up to this many members, a registrar and its successors are all that there are.
  static constexpr std::size_t kFew = 3;
  static constexpr std::size_t kMostAsked = 64;

  Standing(const Job& job, MachineId self);

  void machine_changed(MachineId machine, MachineState state) { peers_[machine].state = state; }
  // Those that should be asked to vouch for that ticket.
  std::vector<MachineId> to_ask(Ticket ticket) const;
  void vouched(MachineId machine, Ticket ticket);
  // The last ticket that a majority has vouched for.
  Ticket settled() const;
  // Every tick. Returns the real time until which no question is needed.
  Time renew_lease(Now now);

 private:
  struct Peer {
    MachineState state = MachineState::kLive;
    Ticket vouched = 0;
  };

  std::size_t members() const;

  const Time margin_;
  std::vector<Peer> peers_;
  std::deque<Now> recent_ticks_;
};

}  // namespace tidelock::protocol
