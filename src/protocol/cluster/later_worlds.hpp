// The life of each world after the first, on one machine. A view starts it, and a later view ends
// it and gives its verdict, so every machine has the same. In between, the machines that have its
// ranks report its progress as news.
//
// Every machine follows every world, since all of a world's own machines may be lost.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/cluster/chronicle.hpp"
#include "protocol/cluster/slot_choice.hpp"
#include "protocol/cluster/slots.hpp"
#include "protocol/cluster/world_watch.hpp"

namespace tidelock::protocol::cluster {

class LaterWorlds {
 public:
  // The host is not called at once. Each call is added to `calls`.
  LaterWorlds(Directory& directory, MachineId self, Gossip& gossip, ExitJudge& first,
              Chronicle& chronicle, Membership::Host& host,
              std::deque<std::function<void()>>& calls);

  std::vector<WorldId> running() const;
  bool is_free(Place place) const;
  bool has_window_handler() const;
  bool has_savers(WorldId id) const;
  // Those that were left to a team's first machine go out at the next tick.
  void hurry_reports();
  bool has_ranks_running_here() const;
  // Whether one has a rank that has neither finalized nor failed.
  bool any_at_work() const;
  // Whether the job must go on for their sake.
  bool keep_job_going() const;
  // This machine resigned while one was running, or while it asked for one.
  bool are_abandoned() const { return are_abandoned_; }
  // What the worlds that ranks asked for mean for the job: at its end, and at once.
  Verdict verdict() const;
  std::optional<Verdict> take_job_abort() { return std::exchange(job_abort_, std::nullopt); }

  // For an ensemble or teams: see Membership. These are in attempts.cpp.
  std::optional<AttemptState> attempt_state(WorldId id) const;
  bool any_attempt_has_ranks() const;
  void note_own_silence();
  bool leads() const;
  std::vector<MachineOffer> offers() const;
  void start_teams();
  void stop_teams();

  // From this machine and its ranks.
  void ask_for(const WorldStart& start);
  void request(const WorldRequest& request, Time now);
  void call_off(std::uint64_t token);
  void set_progress(const LocalProgress& progress);
  void own_rank_failed(RankEnd end);
  void note_late_end(const RankEnd& end);
  void note_outlived(WorldId id, const OutlivedLosses& losses);
  void abort(WorldId id, const Verdict& verdict, Time now);

  // From the gossip.
  void enter(const WorldChanges& changes);
  void grow(std::size_t machines);
  void machine_changed();
  void rank_failed(const RankEnd& end);  // of any world
  void rank_left(Rank rank);
  void close_slots(MachineId machine);
  void hear(WorldId id, const WorldReport& report);

  void tick(Time now);
  // Must follow every input. Returns whether any world has moved on.
  bool advance(Time now);

 private:
  struct World {
    World(const Directory& directory, WorldId id, MachineId self)
        : watch(directory, id, self), is_here(watch.judge.has_ranks()[self]) {}

    WorldWatch watch;
    const bool is_here;
    AttemptProgress attempt;
    std::tuple<AttemptProgress, bool, std::size_t> told_of_attempt;
    std::optional<VerdictNotice> abort;  // the earliest
    std::optional<Time> overdue_since;   // of a fatal loss
    std::optional<int> ticks_to_report;  // unless another machine says as much
    bool called_off = false;             // by this machine
    bool must_report = false;
    bool told_finalized = false;
    bool told_to_dismiss = false;
    bool end_wished = false;
  };

  struct Request : WorldRequest {
    Time until;
  };

  // Null if it has ended, or is the first. Otherwise advance() will look at it.
  World* change(WorldId id);
  bool has_had_world(std::uint64_t token) const;
  bool can_start(const WorldStart& start) const;
  bool may_ask() const;
  void start(const WorldStart& start, std::set<Place>& taken);
  void end(const WorldEnd& end);
  void review_wishes();
  void refuse(std::uint64_t token);
  std::vector<Room> rooms(const MachineSet& machines) const;
  bool may_get_slots(const Request& request, Time now) const;
  void serve_requests(Time now);
  void note_abort(World& world, const Verdict& verdict, Time now);
  void follow(WorldId id, World& world, Time now);
  void report(WorldId id, World& world, Time now);
  void follow_own_ranks(WorldId id, World& world, Time now);
  bool is_worth_reporting(WorldId id, World& world, WorldProgress before) const;
  void follow_attempt(WorldId id, World& world, Time now);
  void note_silence(World& world, MachineId silent);
  bool is_at_work(const World& world) const;
  bool has_failed(const World& world) const;
  void team_ended(const WorldEnd& end, const World& world);
  std::optional<MachineId> place_of_loss(const World& world) const;
  MachineId place_of_failure(WorldId id, const World& world) const;
  AttemptResult result_of(WorldId id, const World& world) const;
  static bool may_be_cut_short(const World& world);
  AttemptResult result_of_team(const World& world) const;
  bool takes_no_attempts(MachineId id) const;
  Verdict verdict_on(const World& world) const;

  Directory& directory_;
  const MachineId self_;
  Gossip& gossip_;
  const Roster& roster_;
  ExitJudge& first_;
  Chronicle& chronicle_;
  Membership::Host& host_;
  std::deque<std::function<void()>>& calls_;

  Slots slots_;
  std::set<MachineId> closed_;
  std::map<std::uint64_t, WorldId> tokens_{{0, kFirstWorld}};  // of the worlds in the chronicle
  std::set<std::uint64_t> called_off_;                         // that have had none
  std::vector<Request> requests_;
  bool requests_due_ = false;
  std::optional<Verdict> job_abort_;
  Verdict first_flaw_;
  Verdict first_loss_;
  std::map<WorldId, World> running_;
  std::map<WorldId, World&> here_;  // those of them that have ranks on this machine
  std::set<WorldId> changed_;
  bool wishes_changed_ = false;
  bool are_abandoned_ = false;
  std::uint32_t teams_left_ = directory_.start().teams.count;
  std::optional<std::uint32_t> team_without_mpi_;  // the first that was done without MPI_Init
  std::set<std::uint32_t> teams_that_finalized_;   // whose scripts may skip the model from then on
  bool any_team_used_mpi_ = false;
  bool are_teams_stopped_ = false;
};

}  // namespace tidelock::protocol::cluster
