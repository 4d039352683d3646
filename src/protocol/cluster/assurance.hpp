// Until when no majority can have expelled this machine. Its ranks need to know that before they
// change a file, which no engine could refuse.
//
// Gossip crosses only links that work both ways. So a machine whose stamp has come here had one of
// this machine's at about that time, and spares it in every ballot for some seconds more.
#pragma once

#include <deque>

#include "protocol/cluster/detector.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol::cluster {

class Assurance {
 public:
  explicit Assurance(MachineId self) : self_(self) {}

  // For every tick. The result is in real time, which goes on while the machine is stopped.
  Time review(const Detector& detector, const MachineSet& electorate, const MachineSet& crashed,
              Now now);

 private:
  struct Reading {
    Time shared;
    Time real;
  };

  const MachineId self_;
  std::deque<Reading> readings_;  // of the two clocks, since the shared one stops and jumps
  std::vector<Time> stamps_;
  Time until_ = Time::min();
};

}  // namespace tidelock::protocol::cluster
