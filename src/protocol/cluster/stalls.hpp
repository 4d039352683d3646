// Pairs of machines whose stream is stuck although both are heard by the rest of the job. The one
// that notices complains to everybody, and withdraws the complaint if the stream recovers. One pair
// says nothing about which end is at fault, so each tries its streams on others and clears itself.
#pragma once

#include <array>
#include <map>

#include "protocol/cluster/detector.hpp"

namespace tidelock::protocol::cluster {

class Stalls {
 public:
  Stalls(MachineId self, const Detector& detector, Time expel_after);

  void note_connected(MachineId machine) { has_connected_.set(machine); }

  // These return the news to announce, if any.
  std::optional<NewsItem> stalled(MachineId machine, Time since, Time now) const;
  std::optional<NewsItem> recovered(MachineId machine) const;
  // The news that clears this machine, for each standing complaint in which it is not yet cleared.
  std::vector<NewsItem> clearances(const MachineSet& absent) const;

  void apply(const NewsItem& item, Time now);

  // The rest leave out pairs with a machine in `absent`, and those stuck for less than `age`.
  // The machines with which this one forms a pair.
  MachineSet partners(const MachineSet& absent, Time age, Time now) const;
  // Both machines of every pair.
  MachineSet involved(const MachineSet& absent, Time now) const;
  // One machine of every pair, and few in all.
  MachineSet culprits(const MachineSet& absent, Time age, Time now) const;

 private:
  using Pair = std::pair<MachineId, MachineId>;  // the complainant first
  struct Complaint {
    std::uint32_t version = 0;  // odd while it stands
    Time since{};
    std::array<std::uint32_t, 2> cleared{};  // for each end, of which version
  };

  std::uint32_t own_version(MachineId machine) const;
  NewsItem next_version(MachineId machine) const;
  std::vector<Pair> pairs(const MachineSet& absent, Time age, Time now) const;

  const MachineId self_;
  const Detector& detector_;
  const Time first_limit_;
  MachineSet has_connected_;  // a stream with this machine, ever
  std::map<Pair, Complaint> complaints_;
};

}  // namespace tidelock::protocol::cluster
