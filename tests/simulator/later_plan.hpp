// The worlds that machines ask for while a simulated job runs.
#pragma once

#include "simulator/scheduler.hpp"

namespace tidelock::simulator {

struct Plan;

struct WorldScript {
  static constexpr int kAbortStatus = 71;
  // What its last rank does.
  enum class Ending : std::uint8_t { kFinalize, kExitCode, kAbort, kKill };
  enum class Parent : std::uint8_t { kNone, kFirst, kNewest };

  Time at{};
  MachineId asker = 0;
  std::size_t ranks = 1;  // or as many as there are free slots
  Parent parent = Parent::kNone;
  Time lasts{};
  Ending ending = Ending::kFinalize;
  bool tolerant = false;
  bool meets_errors = true;  // at once after a loss, or else its ranks compute for a while
  bool names_slots = true;   // or else the engine chooses them, and waits for enough
};

struct EnsembleScript {
  std::size_t members = 0;
  std::uint32_t ranks = 0;
  Time longest{};  // of an attempt's ranks
  bool has_check = false;
  Time kills_until{};       // with teams
  double kill_rate = 0.95;  // of the attempts until then
};

// An ensemble, amid the faults, joins and drains of a random plan.
Plan attempts_plan(Random& random, std::size_t machines);
// The same for teams, which are killed again and again meanwhile.
Plan teams_plan(Random& random, std::size_t machines);
// A random plan, with spare slots, and worlds that start and end around its faults and its finish.
Plan worlds_plan(Random& random, std::size_t machines);
// No faults, and `count` short worlds, one after another on the same few slots.
Plan series_plan(Random& random, std::size_t machines, int count);
// No faults. `count` worlds of one rank are asked for at once, all over the job, and there are just
// as many free slots: on one machine, or anywhere.
Plan rush_plan(Random& random, std::size_t machines, int count);

}  // namespace tidelock::simulator
