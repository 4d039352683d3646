// One simulated machine: the real protocol::Machine, in a loop like that of engine/engine.cpp.
#pragma once

#include "simulator/connections.hpp"
#include "simulator/node_attempts.hpp"

namespace tidelock::simulator {

class ModelRank;

class Node final : protocol::Machine::Host {
 public:
  Node(Simulation& simulation, MachineId machine_id, const Job& job);

  void start();
  // Runs `task` in the engine: now, or when it wakes, or never.
  void run(const Scheduler::Task& task);
  // The same for a rank of this machine, which needs no engine to run.
  void when_running(const Scheduler::Task& task);

  void pause(bool still_clock);
  void resume(bool still_clock);
  void crash(bool kernel_survives);
  void jump_clock(Time step) { clock_offset_ += step; }

  bool is_gone() const { return gone_; }
  bool is_running() const { return !gone_ && pauses_ == 0; }
  bool is_patient() const { return !gone_ && membership().is_patient(); }
  // The true time, less what has passed with a still clock and no datagram has told of since.
  Time known_time() const;
  const Directory& directory() const { return directory_; }
  protocol::Machine& machine() { return machine_; }
  std::vector<MachineId> lifelines() const { return membership().lifelines(); }
  // One that it has not heard of is as little a member as one that has retired.
  protocol::MachineState state_of(MachineId other) const {
    return other < directory_.machines() ? membership().state(other)
                                         : protocol::MachineState::kRetired;
  }
  // There is one thread, so it needs no lock.
  const protocol::Membership& membership() const { return *membership_; }
  // Calls `hear` for each failure in the rank's family that the record tells it of. `heard` counts
  // the failures of which it has been told.
  void read_fates(Rank rank, const wire::Record& record, std::uint32_t& heard,
                  const std::function<void(Rank)>& hear) const;
  Connections& connections() { return connections_; }

  const MachineId id;
  const Time started_at;
  std::vector<ModelRank*> ranks;  // of the first world

 private:
  std::byte* deliver(Rank rank, std::size_t bytes) override;
  protocol::Outbox& outbox(Rank rank) override;
  void publish(Rank /*rank*/) override {}
  void chores_waiting() override {}
  void errands_waiting() override { has_errands_ = true; }
  Time read_clock() const override;
  std::unique_ptr<protocol::Memory> open_memory(Rank rank, const wire::Expose& window) override;
  protocol::checkpoint::Block allocate(std::size_t bytes) override {
    return {new std::byte[bytes], std::default_delete<std::byte[]>()};
  }
  void send_datagram(MachineId to, Bytes payload) override;
  void rank_attached(Rank /*rank*/, std::int64_t /*pid*/) override {}
  void erase_ranks(const Erasure& erased) override;
  void write_fate(Rank rank, wire::Fate fate, std::uint32_t number) override;
  void machine_changed(MachineId machine, protocol::MachineState state) override;
  void health_changed(MachineId machine, const protocol::MachineHealth& health) override;
  protocol::health::CoreReading read_cores() override;
  void rank_failed(const protocol::RankEnd& end) override;
  void lock_event(const protocol::LockEvent& event) override;
  void checkpoint_event(const protocol::CheckpointEvent& event) override;
  void dismiss_ranks() override;
  void job_ended(const protocol::Verdict& verdict) override { verdict_ = verdict; }
  protocol::AttemptHost* attempts() override { return attempts_.get(); }
  void prepare_world(WorldId world) override;
  void world_started(WorldId world) override;
  void world_refused(std::uint64_t token) override;
  void dismiss_world(WorldId world) override;
  void world_ended(WorldId world, const protocol::Verdict& verdict) override;
  void machine_added(MachineId machine, std::uint64_t token) override;
  void machine_joined(MachineId machine) override;
  void machine_established(MachineId machine) override;
  void set_aside(MachineId machine, const std::optional<protocol::LifelineWord>& word) override;
  void fence(std::uint32_t view) override;
  void seated_again(MachineId machine) override;
  void admission_refused(std::uint64_t token, const std::string& why) override;

  bool is_established_ = false;
  Time left_at_{};
  Time joined_at_{};

  struct Datagram {
    MachineId from;
    std::vector<std::byte> payload;
    Time sent;  // as far as the sender knew
  };

  void tick();
  void take_datagram(Datagram datagram);
  void exit();

  Simulation& simulation_;
  Time clock_offset_;
  const std::int64_t clock_drift_;  // in parts per million
  int pauses_ = 0;
  int still_pauses_ = 0;
  Time still_since_{};
  Time unknown_{};  // see known_time()
  int sent_since_tick_ = 0;
  bool gone_ = false;
  bool in_engine_ = false;
  bool has_errands_ = true;
  bool chore_due_ = false;
  std::vector<Scheduler::Task> waiting_;
  std::deque<Datagram> datagrams_;
  std::optional<protocol::Verdict> verdict_;
  std::map<WorldId, std::vector<Rank>> failures_;
  Directory directory_;
  Connections connections_;
  std::unique_ptr<NodeAttempts> attempts_;  // in an ensemble, or with teams
  protocol::Machine machine_;
  const protocol::Membership* membership_;
};

}  // namespace tidelock::simulator
