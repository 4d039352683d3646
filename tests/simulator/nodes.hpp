// The machines of a run, by their ids. Walking over them gives those that have been started.
#pragma once

#include "simulator/node.hpp"

namespace tidelock::simulator {

class Nodes {
 public:
  template <class... Arguments>
  Node& add(Arguments&&... arguments) {
    Node& node = started_.emplace_back(std::forward<Arguments>(arguments)...);
    by_id_.resize(std::max<std::size_t>(by_id_.size(), node.id + 1));
    by_id_[node.id] = &node;
    return node;
  }
  // From then on, a machine that has not been started is like one that has lost its power.
  void expect_more(Simulation& simulation, const Job& job) {
    absent_.emplace(simulation, 0, job).crash(false);
  }
  void clear() { started_.clear(); }

  bool has(MachineId id) const { return id < by_id_.size() && by_id_[id] != nullptr; }
  Node& operator[](MachineId id) { return has(id) ? *by_id_[id] : absent_.value(); }
  const Node& operator[](MachineId id) const { return has(id) ? *by_id_[id] : absent_.value(); }
  std::size_t size() const { return started_.size(); }
  auto begin() { return started_.begin(); }
  auto end() { return started_.end(); }
  auto begin() const { return started_.begin(); }
  auto end() const { return started_.end(); }

 private:
  std::deque<Node> started_;
  std::vector<Node*> by_id_;
  std::optional<Node> absent_;
};

}  // namespace tidelock::simulator
