// Pairs of machines whose stream is stuck although both are heard by the rest of the job. The one
// that notices complains to everybody, and withdraws the complaint if the stream recovers. One pair
// says nothing about which end is at fault, so each tries new connections to others, one after
// another. It gets a grade for the longest run of them that succeeded in time.
#pragma once

#include <array>
#include <map>

#include "protocol/cluster/detector.hpp"

namespace tidelock::protocol::cluster {

class Stalls {
 public:
  using Pair = std::pair<MachineId, MachineId>;  // the complainant first

  // The runs of trials that earn each grade. A path that loses many packets passes a few by luck.
  static constexpr std::array<std::uint64_t, 6> kTrialsForGrade{1, 8, 9, 31, 32, 33};
  // Every run ends here.
  static constexpr std::uint64_t kLongRun = kTrialsForGrade[3];
  // What runs with most of its Panel count as. On a slow path there is time only for short ones.
  static constexpr std::uint64_t kShortRunsWithPanel = kTrialsForGrade[4];
  static constexpr std::uint64_t kLongRunsWithPanel = kTrialsForGrade[5];
  // A machine that no witness can dial in return ends its runs here. One that answers such a run
  // has shown that it can be dialled, and gets the next grade.
  static constexpr std::uint64_t kMostTrialsOneWay = kTrialsForGrade[1];

  Stalls(const Directory& directory, MachineId self, const Detector& detector);

  void grow(std::size_t machines) { has_connected_.resize(machines); }
  void note_connected(MachineId machine) { has_connected_.set(machine); }

  // These return the news to announce, if any.
  std::optional<NewsItem> stalled(MachineId machine, Time since, Time now) const;
  std::optional<NewsItem> recovered(MachineId machine) const;
  // The news of this machine's grade after so many trials in a row, for each standing complaint in
  // which it has a lower one.
  std::vector<NewsItem> clearances(const MachineSet& absent,
                                   std::uint64_t trials = kTrialsForGrade.back()) const;

  void apply(const NewsItem& item, Time now);

  // Each standing complaint as the pair of an end and the other, unless that end's grade is better.
  std::vector<Pair> charges() const;

  // The rest leave out pairs with a machine in `absent`, and those stuck for less than `age`.
  std::vector<Pair> pairs(const MachineSet& absent, Time age, Time now) const;
  // The machines with which this one forms a pair.
  MachineSet partners(const MachineSet& absent, Time age, Time now) const;
  // Both machines of every pair.
  MachineSet involved(const MachineSet& absent, Time now) const;
  // The same, less those whose trials went better than the other's.
  MachineSet suspects(const MachineSet& absent, Time age, Time now) const;
  // One machine of every pair, and few in all.
  MachineSet culprits(const MachineSet& absent, Time age, Time now) const;

 private:
  struct Complaint {
    std::uint32_t version = 0;  // odd while it stands
    Time since{};
    Time stuck_since{};
    // For each end: the version that its best grade is for, and that grade.
    std::array<std::pair<std::uint32_t, std::uint32_t>, 2> cleared{};

    std::uint32_t grade(int end) const {
      return cleared[end].first == version ? cleared[end].second : 0;
    }
  };

  std::uint32_t own_version(MachineId machine) const;
  NewsItem next_version(MachineId machine) const;
  std::map<MachineId, int> grades(const MachineSet& absent) const;
  Time heard_since(MachineId machine, Time trouble_began) const;

  const Directory& directory_;
  const MachineId self_;
  const Detector& detector_;
  const Time longest_silence_;
  const Time first_limit_;
  MachineSet has_connected_;  // a stream with this machine, ever
  std::map<Pair, Complaint> complaints_;
};

}  // namespace tidelock::protocol::cluster
