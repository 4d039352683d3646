// Applies what other machines sent, under their leases, in slices.
#pragma once

#include "protocol/data/leases.hpp"
#include "protocol/data/outboxes.hpp"
#include "protocol/data/relays.hpp"

namespace tidelock::protocol::data {

class LinkInput {
 public:
  LinkInput(const Context& context, const Handlers& handlers, Chores& chores, Links& links,
            const Leases& leases, Relays& relays, LocalRanks& ranks, Router& router,
            Outboxes& outboxes)
      : context_(context),
        handlers_(handlers),
        chores_(chores),
        links_(links),
        leases_(leases),
        relays_(relays),
        ranks_(ranks),
        router_(router),
        outboxes_(outboxes) {}

  // Takes in whole frames. They may be reused once this returns.
  void receive(Turn& turn, LinkId id, Bytes frames, std::optional<MachineId> relay = {});
  void receive_datagram(Turn& turn, LinkId id, Bytes frame);

 private:
  void receive_piece(Turn& turn, LinkId id, Bytes piece);
  void apply_held(Turn& turn, SharedLink& shared);
  Bytes apply(Turn& turn, SharedLink& shared, Bytes records, Server::Arrival arrival);

  const Context& context_;
  const Handlers& handlers_;
  Chores& chores_;
  Links& links_;
  const Leases& leases_;
  Relays& relays_;
  LocalRanks& ranks_;
  Router& router_;
  Outboxes& outboxes_;
};

}  // namespace tidelock::protocol::data
