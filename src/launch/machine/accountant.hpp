// Keeps one machine's books: where the time of its ranks and cores goes, and what a loss would
// cost. The figures of single ranks stay here. Records have sums, and come ever more seldom.
#pragma once

#include <deque>
#include <map>

#include "engine/engine.hpp"
#include "launch/machine/rank_meter.hpp"
#include "launch/machine/restart_costs.hpp"
#include "protocol/ensemble/history.hpp"

namespace tidelock::launch {

Json describe_checkpoint(const protocol::CheckpointSnapshot& checkpoint);

class Accountant {
 public:
  Accountant(const Plan& plan, MachineId self);

  // `attempts` is null in a job without teams or members.
  void start(engine::Engine& engine, const protocol::ensemble::History* attempts);
  // The process that a rank now is, or 0 once it has ended.
  void rank_moved(Rank rank, pid_t process);
  void world_started(WorldId world);
  void world_ended(WorldId world);
  void machine_changed(MachineId machine, protocol::MachineState state);
  void tick(Time now);
  // The engine has gone by then.
  void finish();
  // Appends the records since the last call.
  void take_records(Json& records);

  // For `tidelock status`: the totals, and the crews over the last seconds.
  Json describe();
  Spent recent_of(Rank rank) const;
  // None if it has no rank here.
  std::optional<Crew> recent(WorldId world) const;

 private:
  struct Tally {
    Spent spent;
    std::map<Rank, double> awaited;
    std::uint64_t steps = 0;

    void add(const RankMeter::Span& span);
  };

  struct Books {  // of one rank
    Books(Time began, bool is_replacement) : meter(began, is_replacement) {}

    RankMeter meter;
    bool runs = true;
    Standing standing;
    Tally all;
    std::deque<RankMeter::Span> lately;
    Time lately_length{};
  };

  struct LinkTally {
    double count = 0;
    double log_round_trips = 0;
    double kbit = 0;

    void add(const protocol::LinkLoad& load);
    LinkUse mean() const;
  };

  struct World {
    WorldId id{};
    std::string group;
    Rank size = 0;
    std::map<Rank, Books> ranks;
    Standing standing;
  };

  // The fields that say whose attempt it is: `team` or `member`, `attempt`, and the `cause` that
  // ended the one before. Null for any other world.
  Json name_of(WorldId world) const;
  void read(World& world, Rank rank, Books& books, Time now);
  void read_all(Time now);
  void note_work(Time now);
  Crew crew_of(const World& world, bool only_lately) const;
  Json describe_cores() const;
  Json unsaved_in(const World& world, Time now) const;
  Json describe_unsaved(Time now) const;
  void record(bool is_last);

  const Plan& plan_;
  const MachineId self_;
  const std::vector<int> cores_;
  const std::map<int, CoreTimes> cores_at_start_ = times_of_cores();
  const Time began_;
  engine::Engine* engine_ = nullptr;
  const protocol::ensemble::History* attempts_ = nullptr;
  RestartCosts restarts_;
  std::map<WorldId, World> worlds_;  // that have had ranks here, until they end
  Spent spent_;
  double steps_ = 0;
  Time ranks_on_core_{};
  LinkTally link_;
  std::deque<protocol::LinkLoad> link_lately_;
  std::map<std::string, Time> milestones_;
  Time ticked_at_;
  Time read_at_;
  double computing_read_ = 0;  // by then
  Time recorded_at_;
  std::size_t records_without_crews_ = 0;
  Json ended_crews_ = Json::array();
  Json records_ = Json::array();
};

}  // namespace tidelock::launch
