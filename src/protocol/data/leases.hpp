// Whether another machine's records may still be acted on, and how this machine gives up on one.
// link.hpp says what a lease is.
#pragma once

#include "protocol/data/links.hpp"

namespace tidelock::protocol::data {

class Leases {
 public:
  Leases(Context& context, Links& links) : context_(context), links_(links) {}

  // These two need the link's state locked.
  // Whether the peer is sure not to have given up on what it sent.
  static bool may_act(const SharedLink& shared, Now now) {
    return shared.link && shared.link->leased(now) &&
           shared.reclaimed_link_generation == shared.link->peer_link_generation();
  }
  bool may_apply(const SharedLink& shared, Now now) const {
    return may_act(shared, now) && context_.is_live(shared.id.peer);
  }

  // These two answer Server::Host. If the answer is not enough, the target's server is later
  // retried.
  bool leased(Turn& turn, Rank origin, Rank target);
  Time wanted_at(Turn& turn, Rank origin, Rank target, Time needed);
  // Makes sure that a broken path between the two is noticed.
  void depend_on(Turn& turn, Rank origin, Rank target);
  // The longest for which any link to it has been stuck. Zero unless the machine is live.
  Time stuck_for(Turn& turn, MachineId peer);

  // Stops promising. Once the last promise has run out, starts the link generation and returns
  // true. Only the control plane's thread may call it.
  bool start_link_generation(Turn& turn, MachineId peer, std::uint32_t link_generation);

 private:
  Context& context_;
  Links& links_;
};

}  // namespace tidelock::protocol::data
