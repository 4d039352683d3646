// Carries records between local ranks, their targets and the links to other machines. No I/O, and
// any number of threads may run it at once. This class only joins the parts, each of which has a
// header of its own. A new kind of record needs no change here: see handlers.hpp.
//
// Locks are taken in this order: a link's input, a rank's outbox, a rank's server or checkpoint
// store, and a link's state or a rank's inbox or mail. Every other lock is private to one part,
// which takes none of those while it holds it.
#pragma once

#include "protocol/data/canvasses.hpp"
#include "protocol/data/kept_results.hpp"
#include "protocol/data/link_input.hpp"
#include "protocol/data/origins.hpp"
#include "protocol/data/withdrawals.hpp"

namespace tidelock::protocol {

class DataPath {
 public:
  using Host = data::Host;
  using Control = data::Control;
  using Reach = data::Reach;

  // The local ranks' traffic to each other machine is spread over up to `links_per_peer` links.
  DataPath(const Directory& directory, MachineId self, std::size_t links_per_peer,
           const data::Surroundings& surroundings);

  const data::Context& context() const { return context_; }
  data::Handlers& handlers() { return handlers_; }
  data::Chores& chores() { return chores_; }
  data::EndLog& ends() { return ends_; }
  data::Links& links() { return links_; }
  data::Leases& leases() { return leases_; }
  data::LocalRanks& ranks() { return ranks_; }
  data::Router& router() { return router_; }
  data::Outboxes& outboxes() { return outboxes_; }
  data::Fences& fences() { return fences_; }
  data::Origins& origins() { return origins_; }
  data::KeptResults& kept_results() { return kept_results_; }
  data::LinkInput& input() { return input_; }

  // Shows local ranks what they have been sent.
  void publish(Turn& turn);
  // The same, and ends a batch of input: whatever is ready for one link leaves in one frame.
  void flush(Turn& turn);
  // The same, but a link with bulk waits for the next flush() if either end of it is behind.
  void flush_urgent(Turn& turn);

  // Makes room for the directory's first `total` ranks.
  void add_ranks(std::size_t total);
  void erase_ranks(const Erasure& erased);
  // The same for machines, before the directory has them.
  void add_machines(std::size_t total);

  // The rest is for the control plane.
  void tick(Turn& turn);
  // Requests of a machine that is not live are held. A final state closes its links, and every link
  // if it is this machine.
  void set_state(MachineId machine, MachineState state);

 private:
  void tick_link(Turn& turn, data::SharedLink& shared);

  // Each part uses only those above it, but for the servers, which send through the router.
  data::Context context_;
  data::Handlers handlers_;
  data::EndLog ends_{context_};
  data::Links links_;
  data::Leases leases_{context_, links_};
  data::Backlogs backlogs_{context_, links_};
  data::Relays relays_{context_, links_, handlers_};
  data::Chores chores_{context_};
  data::LocalRanks ranks_{{context_, router_, leases_, backlogs_}, handlers_, chores_};
  data::Router router_{context_, handlers_, ends_, links_, ranks_};
  data::Outboxes outboxes_{context_, chores_, ends_, links_, backlogs_, ranks_, router_};
  data::Fences fences_{context_, handlers_, ends_, ranks_};
  data::Origins origins_{context_, handlers_, links_, ranks_, router_, outboxes_, fences_};
  data::Withdrawals withdrawals_{context_, handlers_, ranks_, router_, outboxes_};
  data::KeptResults kept_results_{context_, handlers_, ranks_, router_, outboxes_};
  data::Canvasses canvasses_{context_, handlers_, ranks_, router_};
  data::LinkInput input_{context_, handlers_, chores_, links_,   leases_,
                         relays_,  ranks_,    router_, outboxes_};
  Mutex growth_mutex_;
};

}  // namespace tidelock::protocol
