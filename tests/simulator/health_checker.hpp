// Checks which machines are named as slow, and when.
#pragma once

#include "protocol/health/cores.hpp"
#include "protocol/health/machine_health.hpp"
#include "simulator/plan.hpp"

namespace tidelock::simulator {

class Simulation;

// `victims` machines are slow in one way for a while, and nothing else is wrong.
Plan slow_plan(Random& random, std::size_t machines, std::size_t victims);

class HealthChecker {
 public:
  explicit HealthChecker(Simulation& simulation) : simulation_(simulation) {}

  void start();
  // What the machine's kernel would say.
  protocol::health::CoreReading read_cores(MachineId machine);
  void health_changed(MachineId observer, MachineId subject, const protocol::MachineHealth& health);

 private:
  bool has_excuse(MachineId subject) const;
  void check_all_know(bool is_slow);

  Simulation& simulation_;
};

}  // namespace tidelock::simulator
