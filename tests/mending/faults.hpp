// Scripted faults, for the demo and the tests. A real model has none of this.
#pragma once

#include <string>
#include <vector>

namespace ensemble::faults {

enum Place {
  kStart,      // about to join one of the collective steps of start-up
  kStep,       // between two time steps
  kHaloLock,   // holding a neighbour's lock, with strips written but not acknowledged
  kQueueLock,  // holding a queue's lock, with a ticket taken but not acknowledged
  kDrawn,      // with a member drawn that nobody else has heard of
  kAssign,     // part of the way through telling the group its next member
  kHandIn,     // holding a queue's lock, with a member marked done and its result not written
  kRegroup,    // part of the way through telling the group of a loss
  kRepair,     // part of the way through the repair after a reclaim
  kSave,       // about to join a checkpoint
  kGather,     // about to join the final gathering
  kReport,     // about to print the report
};

// What is wrong with a --fault argument; empty if nothing.
std::string complaint(const std::string& script, int ranks);
void arm(const std::vector<std::string>& scripts);

// Strikes if a script names this rank and place, and its time has come.
void at(Place place);

// How often this process has been resumed after a stop, scripted or not.
int awakenings();

}  // namespace ensemble::faults
