// Machines that have been silent, so that a majority may have expelled them without this
// machine's having heard. What they order must wait until it has had newer word from a majority.
#pragma once

#include "protocol/cluster/roster.hpp"

namespace tidelock::protocol::cluster {

class Doubts {
 public:
  Doubts(MachineId self, const Detector& detector, const Views& views, const Roster& roster)
      : self_(self), detector_(detector), views_(views), roster_(roster) {}

  // Sees each datagram first, and takes out the aborts and evictions of a sender that is in doubt.
  // A member will send them again.
  void screen(MachineId from, Datagram& datagram, Time now);

 private:
  bool is_up_to_date(MachineId doubted, Time as_of) const;

  const MachineId self_;
  const Detector& detector_;
  const Views& views_;
  const Roster& roster_;
  std::map<MachineId, Time> since_;  // on the shared clock
  std::uint32_t newest_view_ = 0;    // that any heartbeat has named
};

}  // namespace tidelock::protocol::cluster
