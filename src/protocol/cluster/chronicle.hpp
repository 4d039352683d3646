// What the views have decided about worlds and placements, less what no longer matters. It stands
// for all amendments in the welcome of a new machine, so it must not grow with the job's age.
#pragma once

#include <deque>
#include <map>

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

class Chronicle {
 public:
  explicit Chronicle(const Directory& directory)
      : directory_(directory), ended_by_team_(directory.start().teams.count) {}

  // Returns the worlds that it leaves out from now on. Each has ended, and is a family of its own.
  std::vector<WorldId> ended(const WorldEnd& end);
  // Returns whether it counts.
  bool placed(const mirror::Placement& placement);
  // See Membership::Host::views_lost(). Only the last time matters.
  void views_lost() { views_lost_at_ = ++serial_; }

  // Calls visit(holders) for each mirrored window. They are none unless it is held.
  void for_each_window(const auto& visit) const {
    for (const auto& [name, its] : placements_) visit(its.back().second.holders);
  }
  // A machine that makes these changes in order knows all that matters of those that were made.
  std::vector<Recap> recaps(std::vector<WorldId> running) const;

 private:
  using Serial = std::uint64_t;  // gives the order

  struct End {
    WorldEnd end;
    std::uint32_t worlds = 0;  // that had started before it
  };

  void follow_team(Serial latest);
  Rank size_of(WorldId id) const { return directory_.world(id).end - directory_.world(id).first; }
  Recap start_of(WorldId id) const;

  const Directory& directory_;
  Serial serial_ = 0;
  std::optional<Serial> views_lost_at_;
  std::map<Serial, End> ends_;
  std::vector<std::vector<Serial>> ended_by_team_;  // its latest, and those that count against it
  std::deque<Serial> superseded_;
  std::uint64_t superseded_ranks_ = 0;
  std::map<std::string, std::vector<std::pair<Serial, mirror::Placement>>> placements_;
};

}  // namespace tidelock::protocol::cluster
