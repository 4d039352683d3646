// The machines that join a simulated job, and those that retire from it.
#pragma once

#include "simulator/scheduler.hpp"

namespace tidelock::simulator {

struct Plan;

struct ArrivalScript {
  // What becomes of the host between its request and its start.
  enum class Fate : std::uint8_t { kStarts, kHangsUp, kVanishes };

  Time at{};
  std::optional<MachineId> sponsor;  // the member that it asks, or else any that runs
  Time start_up{};
  Fate fate = Fate::kStarts;
};

struct DrainScript {
  Time at{};
  MachineId machine = 0;
};

// A plan with worlds, in which machines join and retire around its faults and its finish. Faults
// strike the new machines too.
Plan joins_plan(Random& random, std::size_t machines);
// A teams_plan with more machines that join.
Plan team_joins_plan(Random& random, std::size_t machines);
// Teams are killed all the time. `count` times, a machine joins and another is lost.
Plan old_age_plan(Random& random, std::size_t machines, int count);
// `count` times, a machine is lost or drained and another joins. The first ones go first.
Plan storm_plan(Random& random, std::size_t machines, int count);
// Ranks on every machine save and restore, while one machine after another falls silent for too
// short a time to be expelled. In half of the plans, other faults and joins meet those silences.
Plan absences_plan(Random& random, std::size_t machines);
// The ranks of teams save and restore, while silences come in twos and more join their wait. In
// half of the plans, machines crash and join among them.
Plan team_silences_plan(Random& random, std::size_t machines);
// The ranks of teams save and restore. One machine is silent, late or cut off from another for a
// while, and meanwhile a fault strikes the one that has most of its other copies.
Plan last_copies_plan(Random& random, std::size_t machines);
// One machine of teams has late paths until it is expelled, and nothing else is wrong.
Plan late_team_plan(Random& random, std::size_t machines);
// `count` times, a machine of teams loses power. Before it is found silent, `crashes` others crash,
// and as many join as are lost. In half of the plans without crashes, the first machine keeps being
// stopped.
Plan lone_silences_plan(Random& random, std::size_t machines, int count, std::size_t crashes);
// A machine is cut off while the other two admit three more. Those two crash, and the cut heals.
Plan sponsors_crash_plan(Random& random);
// All machines but the first are drained, one right after another.
Plan exodus_plan(Random& random, std::size_t machines);
// Several hosts join while every path is delayed alike.
Plan joins_in_delay_plan(Random& random, std::size_t machines);

}  // namespace tidelock::simulator
