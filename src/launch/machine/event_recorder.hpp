// Turns what an engine hears into records for the user, so that the job as a whole tells each once.
// A machine tells of its own ranks, locks and links. The first live machine tells of machines.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "launch/system/process_state.hpp"
#include "launch/watch/records.hpp"
#include "protocol/observation.hpp"

namespace tidelock::launch {

class EventRecorder {
 public:
  EventRecorder(const Plan& plan, MachineId self);

  // Comes before any news of ranks or machines.
  void start(const Directory& directory);
  void machine_changed(MachineId machine, protocol::MachineState state, Time now);
  void health_changed(MachineId machine, const protocol::MachineHealth& health, Time now);
  void machine_added();
  void machine_joined(MachineId machine);
  void link_stuck(MachineId machine, const std::string& seen);
  void world_started(WorldId world);
  void world_ended(WorldId world);
  void team_started(WorldId world);
  void team_ended(WorldId world, const protocol::AttemptResult& result);
  void team_waits(std::uint32_t team);
  // Gives the cause of the failure that follows.
  void rank_not_started(Rank rank, const std::string& why) { not_started_[rank] = why; }
  void rank_failed(const protocol::RankEnd& end);
  void rank_aborted(Rank rank, const protocol::Verdict& verdict);
  void rank_halted(Rank rank, Halt halt, Time lasted);
  void lock_event(const protocol::LockEvent& event);
  void checkpoint_event(const protocol::CheckpointEvent& event);

  bool is_first_live() const;
  bool has_majority() const;
  // The records since the last call.
  Json take();
  // This machine's account of the job's end. The directory has gone by then.
  Json outcome(const protocol::Verdict& verdict) const;

 private:
  struct Heard {
    Time at;
    bool final;
    std::string record;  // packed, since it may be kept for good
  };

  Json record(std::string_view event, MachineId subject) const;
  Json* record_of_team(std::string_view event, WorldId world);
  Rank& latest_in(Place place);
  std::vector<Rank> ranks_on(MachineId machine) const;
  void tell_if_first_live(Heard heard);

  const Plan& plan_;
  MachineId self_;
  std::vector<protocol::MachineState> states_;
  std::vector<Time> suspected_at_;
  std::set<MachineId> not_joined_;  // these tell of no machine, and none tells of them
  std::map<MachineId, protocol::MachineHealth> health_;
  const Directory* directory_ = nullptr;
  // The latest rank of each slot, unless its world ended before its machine did.
  std::map<MachineId, std::vector<Rank>> latest_;
  std::map<Rank, std::string> not_started_;
  std::vector<std::tuple<Rank, int, MachineId>> failed_ranks_;
  std::deque<Heard> left_to_others_;
  Json fresh_ = Json::array();
};

}  // namespace tidelock::launch
