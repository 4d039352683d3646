// What the keepers and arbiters of one rank's intents need from their engine.
#pragma once

#include "base/buffer.hpp"
#include "protocol/intent/local_writers.hpp"
#include "protocol/observation.hpp"
#include "wire/control.hpp"
#include "wire/intent.hpp"

namespace tidelock::protocol::intent {

class Host {
 public:
  // Space for the body of a record, valid until the next call.
  virtual std::byte* send(const wire::Header& header) = 0;
  // Records between two keepers keep their order. For that, those from this machine may wait as
  // mail, which a record with no body announces.
  virtual Buffer take_mail() { return {}; }
  // Others wait on `rank`, so a broken path to it should be noticed.
  virtual void depend_on(Rank rank) = 0;
  virtual void lock_event(const LockEvent& event) = 0;
  // Comes before any other rank can get what `rank` was holding.
  virtual void note_loser(Rank /*rank*/) {}
  // Of its machine, which stays live while the engine waits its silence out. A number that is no
  // rank's has failed.
  virtual wire::Reach reach_of(Rank /*rank*/) { return wire::Reach::kLive; }
  virtual bool is_local(Rank /*rank*/) { return true; }
  virtual MachineId machine_of(Rank /*rank*/) { return 0; }
  // For how long a link to its machine has been stuck, if that machine is heard all the same.
  virtual Time stuck_for(Rank /*rank*/) { return {}; }
  // Whether most of the machines that have not failed are silent, and one has been given up.
  virtual bool is_outnumbered() { return false; }
  // Whether most of those machines answer.
  virtual bool has_majority() { return true; }
  // Null if the rank has no such slot.
  virtual wire::IntentSlot* intent_slot(std::size_t /*index*/) { return nullptr; }
  virtual Time lease_time() { return {}; }
  // Grows by the length of each freeze of this machine.
  virtual Time time_frozen() { return {}; }
  // Null if no rank uses a gate.
  virtual LocalWriters* local_writers() { return nullptr; }

 protected:
  ~Host() = default;
};

}  // namespace tidelock::protocol::intent
