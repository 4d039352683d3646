// Which machines talk to which, and whose turn it is to get a heartbeat.
#pragma once

#include <deque>
#include <random>

#include "protocol/cluster/detector.hpp"

namespace tidelock::protocol::cluster {

// Every machine shuffles the job into the same few rings, and links to its nearest live machine on
// either side in each. Links are therefore mutual, and close over any number of failures.
// A machine that is added later gets a place in each ring by its id, and moves no other.
class Overlay {
 public:
  struct Contact {
    MachineId to;
    bool wants_reply;
  };

  // `machines` are those that the job started with. The detector may know more.
  Overlay(std::size_t machines, MachineId self, const Detector& detector, Time now);

  // relink() must follow. It also drops those that are final from the rings.
  void add(MachineId machine, const MachineSet& final);
  // Call when a machine has become final, silent or live.
  void relink(const MachineSet& final);
  const std::vector<MachineId>& links() const { return links_; }
  // The links that there would be if nobody were silent.
  const std::vector<MachineId>& neighbours() const { return neighbours_; }

  void owe_reply(MachineId machine);
  // Turns come at a fixed rate. Replies and probes displace other heartbeats, never add to them.
  std::optional<Contact> next_turn(Time now);
  // Whom to hail with this turn. A machine that has lost its links for more than a hiccup goes
  // through the whole job once, ever faster, until a few have answered.
  std::vector<MachineId> sweep(Time now);
  void hail_answered(MachineId machine);

 private:
  // How far round the ring from this machine.
  std::uint64_t distance(std::size_t ring, MachineId machine) const;
  std::vector<MachineId> nearest(const MachineSet& eligible) const;
  std::size_t working_links(Time now) const;
  bool is_lonely(Time now) const;
  std::optional<Contact> special_turn(Time now);
  MachineId substitute(Time now);
  std::optional<MachineId> silent_machine();
  MachineId anybody() { return rings_[0][random_() % rings_[0].size()]; }

  const MachineId self_;
  const Detector& detector_;
  std::vector<std::vector<std::uint32_t>> first_places_;  // of the starting machines, in each ring
  std::vector<std::vector<MachineId>> rings_;  // each from after this machine round to before it
  MachineSet others_;                          // not final
  std::vector<MachineId> links_;
  std::vector<MachineId> neighbours_;
  std::deque<MachineId> replies_;
  std::deque<MachineId> substitutes_;  // tried lately, for lack of links that work
  struct Sweep {
    Time due;
    std::size_t hailed = 0;
    std::size_t answers = 0;
    std::deque<MachineId> untried;  // of those that answered
  };
  Sweep sweep_;
  std::minstd_rand random_;
  Time next_turn_;
  std::size_t next_link_ = 0;
  std::size_t probes_ = 0;
  int plain_turns_ = 0;  // since the last special one
};

}  // namespace tidelock::protocol::cluster
