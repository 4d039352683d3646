// The folder of a simulated ensemble, and one machine's writing to it. Writes take time, may fail
// for a while, and are lost with their machine.
#pragma once

#include <deque>

#include "protocol/ensemble/scheduler.hpp"
#include "simulator/later_plan.hpp"
#include "simulator/move_checker.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

protocol::ensemble::History first_history(const EnsembleScript& script);

class ModelRecorder final : public protocol::ensemble::Scheduler::Host {
 public:
  ModelRecorder(Simulation& simulation, Node& node);

  // Whether the scheduler's answers keep the manual's rules, going by `known` and by the folder.
  void check_starts(const protocol::ensemble::History& known,
                    const std::vector<protocol::MachineOffer>& offers,
                    const std::vector<protocol::AttemptStart>& starts) const;
  void check_status(int status, const std::vector<protocol::MachineOffer>& offers) const;

  MoveChecker moves;

 private:
  protocol::ensemble::Date date() const override { return 1; }
  std::string machine_name(MachineId machine) const override { return fmt::format("m{}", machine); }
  void record_all(const protocol::ensemble::History& history) override;
  void record(const protocol::ensemble::Member& member) override;
  bool has_recorded_all() const override { return unwritten_.empty(); }
  std::string folder_trouble() const override { return has_trouble_ ? "full" : ""; }

  void add(const std::string& member, const protocol::ensemble::Attempt& attempt, bool is_old);
  void write_later();
  void write();

  struct Unwritten {
    std::size_t member;
    protocol::ensemble::Attempt attempt;
    bool is_old;  // from before this machine led
  };

  Simulation& simulation_;
  Node& node_;
  protocol::ensemble::History& folder_;
  std::deque<Unwritten> unwritten_;
  bool has_trouble_ = false;
};

}  // namespace tidelock::simulator
