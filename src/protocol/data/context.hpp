// What every part of the data path has at hand: its surroundings, and the states of the machines.
#pragma once

#include "base/directory.hpp"
#include "base/table.hpp"
#include "protocol/cluster/membership.hpp"
#include "protocol/data/outbox.hpp"
#include "protocol/data/turn.hpp"
#include "protocol/engine_clock.hpp"
#include "protocol/link/newest_echo.hpp"
#include "protocol/link/transport.hpp"
#include "protocol/observation.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol::data {

class Host {
 public:
  virtual Outbox& outbox(Rank rank) = 0;
  // All whose outboxes say so.
  virtual std::vector<Rank> dying_ranks() { return {}; }
  // Space for one record to a local rank, valid until the next call for that rank.
  virtual std::byte* deliver(Rank rank, std::size_t bytes) = 0;
  // Shows the rank what was delivered.
  virtual void publish(Rank rank) = 0;
  // Chores::any() has become true.
  virtual void chores_waiting() = 0;
  // These two come before any rank is told of their cause. The second is for the control thread.
  virtual void end_logged() {}
  virtual void parting_from(MachineId /*machine*/) {}

 protected:
  ~Host() = default;
};

// The control plane, as any thread of the data path may call it.
class Control {
 public:
  // A record for the engine itself. Returns false if no rank may send it.
  virtual bool from_rank(Turn& turn, const wire::Record& record) = 0;
  // The same for a record whose destination is beyond the ranks: see wire/mirror.hpp.
  virtual bool to_mirror(Turn& /*turn*/, const wire::Record& /*record*/) { return false; }
  // What another machine has sent with Links::tell_engine().
  virtual void from_engine(MachineId /*from*/, const wire::Record& /*record*/) {}
  virtual void lock_event(const LockEvent& event) = 0;
  virtual void silent_machine_awaited(MachineId machine) = 0;
  // A link has brought it before the gossip has. The servers are fenced already.
  virtual void end_passed_on(const wire::End& /*end*/) {}
  virtual void revocation_passed_on(const wire::Revocation& /*revocation*/) {}
  // All that a dead rank had sent here has been acted on.
  virtual void final_records_came(Rank /*rank*/) {}
  // Another machine's EndLog::pass_on(). Returns false if it and all that follows must be ignored.
  virtual bool take_amendment(MachineId /*from*/, Bytes /*amendment*/) { return false; }

 protected:
  ~Control() = default;
};

struct Surroundings {
  const EngineClock& clock;
  LeaseClock& lease_clock;
  Host& host;
  Transport& transport;
  Control& control;
};

struct Context : Surroundings {
  struct Peer {
    std::atomic<MachineState> state = MachineState::kLive;
    std::atomic<bool> given_up = false;  // and it has not come back since
    mutable NewestEcho echo;
  };

  bool is_local(Rank rank) const { return directory.machine_of(rank) == self; }
  MachineState state(MachineId machine) const { return peers[machine].state; }
  bool is_live(MachineId machine) const { return state(machine) == MachineState::kLive; }

  const Directory& directory;
  const MachineId self;
  Table<Peer> peers{directory.machines()};
  std::atomic<bool> expelled = false;             // this machine
  mutable std::atomic<std::uint64_t> losers = 0;  // of locks here, as wire::Canvass has them
};

}  // namespace tidelock::protocol::data
