// The checkpoint calls of a later world's rank. All such ranks share a few names, so each restores
// what others have saved, on machines that may be long gone.
#pragma once

#include "harness/memory_outbox.hpp"
#include "protocol/rma/memory.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

// Its step is its place in the job's list of these.
struct Save {
  std::size_t name = 0;
  Time began{};
  std::optional<Time> succeeded;
};

class ModelSaver {
 public:
  ModelSaver(Simulation& simulation, Node& node, Rank rank, harness::MemoryOutbox& outbox);

  std::unique_ptr<protocol::Memory> open_memory() const;
  void act();
  void hear(const wire::CheckpointResult& result);

 private:
  template <wire::Plain Body>
  void post(const Body& body) {
    outbox_.post(wire::header_for<Body>(rank_, rank_), wire::bytes_of(body));
  }
  void check_restore(const wire::CheckpointResult& result) const;
  bool is_bystander() const;
  bool may_be_lost() const;

  Simulation& simulation_;
  Node& node_;
  const Rank rank_;
  harness::MemoryOutbox& outbox_;
  const ContextId window_;
  std::shared_ptr<std::vector<std::int64_t>> cells_;
  wire::CheckpointCall call_;  // the last
  std::size_t name_ = 0;
  std::optional<Time> began_;  // while it has no result
};

}  // namespace tidelock::simulator
