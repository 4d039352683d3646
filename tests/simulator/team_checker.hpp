// What each attempt of a simulated team is fated to do, and whether the machines' decisions agree
// with what it has truly done.
#pragma once

#include <map>

#include "protocol/attempt.hpp"
#include "simulator/later_plan.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

struct TeamStory {
  WorldScript script;
  bool progresses = false;
  bool is_done = false;
  Rank first = 0;
  std::vector<Place> places;
  Time started_at{};
  Time ended_at{};
};

class TeamChecker {
 public:
  explicit TeamChecker(Simulation& simulation) : simulation_(simulation) {}

  TeamStory& story(AttemptId id);
  void started(const Node& node, WorldId world);
  void ended(const Node& node, WorldId world, const protocol::AttemptResult& result);
  // The count for --max-restarts after that attempt, which a new machine must come to as well.
  void check_kills(const Node& node, WorldId world, std::uint32_t kills);
  bool are_all_done() const;

 private:
  void check_restart(const TeamStory& last, const TeamStory& next);
  void check_cause(std::uint32_t team, const TeamStory& story, protocol::AttemptCause cause);

  Simulation& simulation_;
  std::map<AttemptId, TeamStory> stories_;
  std::map<std::pair<AttemptId, Time>, std::uint32_t> kills_;  // by attempt and its end
};

}  // namespace tidelock::simulator
