// Which machines the job must not give up, because they may have the last copy of something.
//
// Whoever keeps a list says what is at stake on the machines that are in doubt. Whoever proposes an
// expulsion judges that at the last moment, by what it has then heard of the other holders.
#pragma once

#include <map>
#include <span>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

// Sums up the segments, lists and mirrored windows that one machine knows of.
class StakeCount {
 public:
  // The `doubtful` machines may soon be expelled. No copy on an `absent` one counts.
  StakeCount(const MachineSet& doubtful, const MachineSet& absent);

  bool is_doubtful(MachineId id) const { return id < doubtful_.size() && doubtful_[id]; }
  // Each of these machines has all of one thing.
  void add(std::span<const MachineId> holders);
  const Stakes& stakes() const { return stakes_; }

 private:
  MachineSet doubtful_;
  MachineSet absent_;
  Stakes stakes_;
};

class LastCopies {
 public:
  // This replaces what that machine said before.
  void note(MachineId from, const Stakes& stakes, Time now);
  // Whether the machine may have one, if only the `present` ones are sure to keep theirs.
  bool may_be_on(MachineId machine, const MachineSet& present, Time now) const;

 private:
  std::map<MachineId, std::pair<Stakes, Time>> told_;  // by each machine, and when
  std::map<MachineId, Time> needed_at_;
};

}  // namespace tidelock::protocol::cluster
