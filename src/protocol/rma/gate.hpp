// The engine's side of a target's gate, through which local ranks run short epochs by themselves.
#pragma once

#include "wire/rma.hpp"

namespace tidelock::protocol {

// Shut when made. It shuts for good when destroyed.
class Gate {
 public:
  virtual ~Gate() = default;

  // Returns false while a rank is inside; the host then has the server retry. Success refreshes the
  // clock, because a rank may have run a later epoch since a lease was last checked.
  virtual bool shut() = 0;
  // Succeeds only if `origin` is inside and is leaving its epoch to the engine.
  virtual bool take_over_from(Rank origin) = 0;
  virtual void open() = 0;

  virtual wire::Door door() const = 0;
};

}  // namespace tidelock::protocol
