// The last moments of a job on one machine: it passes the verdict on, and stays until its links
// have it, so that none is left waiting for machines that have gone.
//
// Aborts can have rivals. The earliest wins until some machine has heard from all its links, and
// settles on one. Then the first to be settled wins, and each machine stays for that to spread.
#pragma once

#include <functional>
#include <map>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

class Farewell {
 public:
  using Send = std::function<void(MachineId to, const Datagram& datagram)>;

  // `awaited` is the part of `audience` that should answer.
  Farewell(VerdictNotice notice, MachineSet audience, const MachineSet& awaited, Send send,
           Time now);

  void grow(std::size_t machines) { resize_all(machines, audience_, informed_, heeded_); }
  void receive(MachineId from, const Datagram& datagram, Time now);
  // A new link, which takes the place of one that fell silent.
  void include(MachineId machine, Time now);
  // Asks some of them for an answer, taking turns from `next` on. Returns whose turn it is then.
  MachineId remind(const MachineSet& machines, MachineId next);
  void gone(MachineId machine) { awaited_.erase(machine); }
  void tick(Time now, Time shared_clock);

  bool is_over(Time now) const;
  // Whether an abort has taken longer than usual to pass on, so that the ranks should not wait.
  bool is_drawn_out(Time now) const;
  const MachineSet& informed() const { return informed_; }
  bool is_informed(MachineId machine) const { return informed_[machine]; }
  // Whether the job fails, and that machine may not know it.
  bool may_miss_a_failure(MachineId machine) const;
  const VerdictNotice& notice() const { return notice_; }

 private:
  void adopt(VerdictNotice notice, Time now);
  void tell(MachineId machine, bool wants_reply);

  VerdictNotice notice_;
  MachineSet audience_;                // has been told
  std::map<MachineId, Time> awaited_;  // and until when
  MachineSet informed_;                // has sent a notice
  MachineSet heeded_;                  // may still change the notice
  const Send send_;
  const Time began_;
  Time settled_at_{};
};

}  // namespace tidelock::protocol::cluster
