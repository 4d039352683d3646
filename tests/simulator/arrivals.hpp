// Has the plan's machines join and retire, and checks the promises about that. That all machines
// agree on it is checked along with the worlds.
#pragma once

#include <deque>
#include <set>

#include "protocol/cluster/membership.hpp"
#include "simulator/plan.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

class Arrivals {
 public:
  explicit Arrivals(Simulation& simulation) : simulation_(simulation) {}

  void start();
  bool is_draining(MachineId machine) const { return draining_.contains(machine); }
  // A machine has been added since then, and has not come up.
  bool any_missing(Time since) const;
  // One has learned of the other only since then. A new machine begins with its sponsor's
  // suspicions.
  bool were_strangers(MachineId a, MachineId b, Time since) const;
  MachineId sponsor_of(MachineId machine) const { return sponsors_.at(machine); }

  // From engines. A token is one more than the place of its script in the plan.
  void added(Node& node, MachineId id, std::uint64_t token);
  void joined(const Node& node, MachineId id);
  void refused(const Node& node, std::uint64_t token, const std::string& why);
  void retired(const Node& node, MachineId id);

 private:
  struct Request {
    std::optional<MachineId> sponsor;
    std::optional<MachineId> id;
    Time added_at{};
    bool answered = false;
  };

  void ask(std::size_t index);
  void drain(MachineId id);
  bool welcome(Node& sponsor, MachineId id, Time start_up);
  bool is_calm(Time since) const;

  Simulation& simulation_;
  std::vector<Request> requests_;
  std::deque<Job> jobs_;                                        // as each new machine was told it
  std::map<std::pair<MachineId, MachineId>, Time> learned_at_;  // by the first, of the second
  std::map<MachineId, MachineId> sponsors_;                     // of those that were welcomed
  std::set<MachineId> draining_;
};

}  // namespace tidelock::simulator
