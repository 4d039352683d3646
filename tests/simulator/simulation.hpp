// One run: a plan, carried out on simulated machines under the eyes of the checkers.
#pragma once

#include "simulator/arrivals.hpp"
#include "simulator/attempt_checker.hpp"
#include "simulator/excuses.hpp"
#include "simulator/health_checker.hpp"
#include "simulator/last_copy_checker.hpp"
#include "simulator/later_worlds.hpp"
#include "simulator/membership_checker.hpp"
#include "simulator/mirror_checker.hpp"
#include "simulator/model_rank.hpp"
#include "simulator/nodes.hpp"
#include "simulator/outcome_checker.hpp"
#include "simulator/statistics.hpp"
#include "simulator/team_checker.hpp"
#include "simulator/update_checker.hpp"

namespace tidelock::simulator {

class Simulation {
 public:
  static constexpr Time kSuspensionSkew = 300ms;

  Simulation(const Plan& run_plan, Random& chance, Statistics& totals, bool verbose);
  // An engine that goes shuts its gates, and must find nobody running there.
  ~Simulation() {
    for (ModelRank& rank : ranks) rank.vanish();
    nodes.clear();
  }

  // Returns when every machine has exited or died. Throws a Violation.
  void run();
  // With the faults that had begun before it started.
  void strike_new_machine(Node& node);
  bool has_window_handler() const { return has_window_handler_; }

  const Plan& plan;
  Random& random;
  Statistics& statistics;
  Scheduler scheduler;
  Network network;
  Excuses excuses;
  LockChecker locks;
  UpdateChecker updates{*this};
  MembershipChecker membership;
  LastCopyChecker last_copies{*this};
  OutcomeChecker outcome;
  HealthChecker health{*this};
  LaterWorlds later{*this};
  Arrivals arrivals{*this};
  AttemptChecker attempts{*this};
  TeamChecker teams{*this};
  MirrorChecker mirrors{*this};
  Nodes nodes;
  std::deque<ModelRank> ranks;
  std::vector<Save> saves;

 private:
  void begin(const Fault& fault);
  void strike_machine(const Fault& fault, Node& node);
  void strike_rank(const Fault& fault, ModelRank& rank);
  void set_window_handler(Rank rank);
  void patrol();

  bool has_window_handler_ = false;
  bool over_ = false;
};

}  // namespace tidelock::simulator
