// A rank of a world that was started while the job ran. From its first instant it sends numbered
// messages to the other ranks, and it ends only once it has had all of theirs or knows why not.
#pragma once

#include <map>
#include <set>

#include "harness/memory_outbox.hpp"
#include "protocol/machine.hpp"
#include "simulator/later_plan.hpp"
#include "simulator/model_mirror_user.hpp"
#include "simulator/model_saver.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

class LaterRank {
 public:
  LaterRank(Simulation& simulation, Node& node, Rank rank_id, const WorldScript& script);

  void start();
  void hurry() { is_hurried_ = true; }  // to its end
  void end_process(int wait_status);

  // The engine's side of the queues.
  std::byte* deliver(std::size_t bytes) { return inbox_.extend(bytes); }
  harness::MemoryOutbox outbox;
  std::optional<ModelSaver> saver;

  bool is_alive() const;
  // Its engine has been told of its end.
  bool is_reaped() const { return reaped_; }
  bool is_finalizing() const { return finalizing_; }
  bool has_left_finalize() const { return released_; }

  const Rank rank;

 private:
  static constexpr std::uint64_t kMessages = 4;  // to each

  template <wire::Plain Body>
  void post(const Body& body, Bytes tail = {}) {
    outbox.post(wire::header_for<Body>(rank, rank, tail.size()), wire::bytes_of(body), tail);
  }
  void step();
  void hear(const wire::Record& record);
  void act();
  void meet_loss();
  void send_messages();
  void abort(bool follows_death);
  bool is_lost(Rank other) const;

  Simulation& simulation_;
  Node& node_;
  const WorldScript& script_;
  const WorldEntry& own_;
  Time started_at_{};
  std::optional<Time> lost_since_;
  bool is_hurried_ = false;
  bool ended_ = false;
  bool reaped_ = false;
  bool aborting_ = false;
  bool finalizing_ = false;
  bool cut_off_ = false;
  bool released_ = false;

  std::optional<ModelMirrorUser> mirror_user_;
  Buffer inbox_;
  std::uint64_t sent_ = 0;
  std::map<Rank, std::uint64_t> received_;
  std::uint32_t failures_heard_ = 0;
  std::set<Rank> failed_;
  std::set<MachineId> parted_;
  std::set<ContextId> revoked_;
};

}  // namespace tidelock::simulator
