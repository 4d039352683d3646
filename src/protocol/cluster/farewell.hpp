// The last moments of a job on one machine: it passes the verdict on, and stays until its
// neighbours have it, so that none is left waiting for machines that have gone.
//
// Of rival aborts the earliest wins, until a machine that is about to leave settles on one. Then
// the first to be settled wins, so that a late rival cannot turn only those that have not yet left.
#pragma once

#include <functional>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

class Farewell {
 public:
  using Send = std::function<void(MachineId to, const Datagram& datagram)>;

  // `awaited` is the part of `audience` that should answer.
  Farewell(Ending ending, MachineSet audience, MachineSet awaited, Send send, Time now);

  void receive(MachineId from, const Datagram& datagram, Time now);
  // A new link, which takes the place of one that fell silent.
  void include(MachineId machine, Time now);
  void gone(MachineId machine) { awaited_.reset(machine); }
  void tick(Time now, Time shared_clock);

  bool is_over(Time now) const;
  // Whether an abort has taken longer than usual to pass on, so that the ranks should not wait.
  bool is_drawn_out(Time now) const;
  // Whether the job fails, and that machine may not know it.
  bool may_miss_a_failure(MachineId machine) const;
  const Ending& ending() const { return ending_; }

 private:
  void adopt(Ending ending, Time now);
  void tell(MachineId machine, bool wants_reply);
  bool has_stayed_until(Time when) const;

  Ending ending_;
  MachineSet audience_;  // has been told
  MachineSet awaited_;
  MachineSet informed_;  // has sent an ending
  MachineSet heeded_;    // may still change the ending
  std::vector<std::pair<MachineId, Time>> new_links_;
  const Send send_;
  const Time began_;
  Time repeated_;
  Time settled_at_{};
};

}  // namespace tidelock::protocol::cluster
