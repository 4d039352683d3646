// The control plane of one machine, with no I/O: its membership, the link generations of its links
// and the fate of ranks. It owns the data path. The engine and the simulator are its two hosts.
//
// One thread runs it, and may wait for the data path's locks. Membership has a lock of its own and
// never waits, so that another thread can keep the heartbeats going. What other threads have for
// the control plane, they post. machine.cpp joins the parts, local_ranks.cpp follows this machine's
// ranks, peers.cpp the other machines, new_machines.cpp those that join, worlds.cpp the worlds,
// attempts.cpp those of an ensemble or of teams, teams.cpp what only the latter have, and
// failures.cpp tells of the failures of single ranks.
#pragma once

#include "base/id_set.hpp"
#include "protocol/attempt_host.hpp"
#include "protocol/checkpoint/muster.hpp"
#include "protocol/cluster/membership.hpp"
#include "protocol/data/checkpoint_stores.hpp"
#include "protocol/data/mirrored_windows.hpp"
#include "protocol/ensemble/balancer.hpp"
#include "protocol/health/monitor.hpp"
#include "protocol/link/alibi.hpp"
#include "protocol/link/panel.hpp"
#include "protocol/link/path_load.hpp"
#include "protocol/link/sounder.hpp"
#include "protocol/revocations.hpp"
#include "protocol/standing.hpp"
#include "protocol/timing.hpp"
#include "wire/teams.hpp"

namespace tidelock::protocol {

namespace queue {
struct Header;
}

class Machine : Membership::Host,
                DataPath::Control,
                CheckpointStores::Control,
                MirroredWindows::Control,
                Revocations::Host {
 public:
  class Host : public DataPath::Host, public CheckpointStores::Host {
   public:
    // These five may be called on any thread.
    virtual void rank_attached(Rank rank, std::int64_t pid) = 0;
    virtual void send_datagram(MachineId to, Bytes payload) = 0;
    // Something was posted, so settle() is due.
    virtual void errands_waiting() = 0;
    virtual Time read_clock() const = 0;
    // On the thread that calls beat(), for the ranks of attempts: see wire::Assurance.
    virtual void write_assurance(Time /*until*/, bool /*is_last*/) {}
    // The world is in the directory. Once this returns, its ranks here must have their queues.
    virtual void prepare_world(WorldId /*world*/) {}

    // Into the table that the ranks here share: see wire::Fates.
    // Failures are counted for each family.
    virtual void write_fate(Rank /*rank*/, wire::Fate /*fate*/, std::uint32_t /*number*/) {}
    virtual void write_world_fate(WorldId /*world*/, wire::WorldFate /*fate*/) {}
    // Whether it is done with these ranks, whose world has ended. They are erased only then.
    virtual bool has_let_go(Rank /*first*/, Rank /*end*/) { return true; }
    virtual void erase_ranks(const Erasure& /*erased*/) {}
    virtual void write_team(std::uint32_t /*team*/, wire::TeamState /*state*/) {}
    // In a final state, the peer's links are closed. If the machine is this one, every link is.
    virtual void machine_changed(MachineId machine, MachineState state) = 0;
    virtual void health_changed(MachineId /*machine*/, const MachineHealth& /*health*/) {}
    virtual health::CoreReading read_cores() { return {}; }    // since the last call
    virtual std::int64_t step_of(Rank /*rank*/) { return 0; }  // the last that it has offered
    // While it is awaited, a rank that has run out of work flushes its output, and is then idle.
    virtual void await_idleness(Rank /*rank*/, bool /*is_awaited*/) {}
    virtual bool is_idle(Rank /*rank*/) { return true; }
    virtual void rank_failed(const RankEnd& end) = 0;
    virtual void lock_event(const LockEvent& event) = 0;
    virtual void checkpoint_event(const CheckpointEvent& /*event*/) {}
    virtual bool has_mpi_program() { return false; }  // as in LocalProgress
    virtual void rank_aborted(Rank /*rank*/, const Verdict& /*verdict*/) {}
    virtual void job_failed(const Verdict& /*flaw*/) {}
    virtual void dismiss_ranks() = 0;
    virtual void job_ended(const Verdict& verdict) = 0;

    // For worlds other than the first: see Membership::Host. Each machine is told of each world,
    // and must then start the ranks that it has of it.
    virtual void world_started(WorldId /*world*/) {}
    virtual void world_refused(std::uint64_t /*token*/) {}
    virtual void dismiss_world(WorldId /*world*/) {}
    virtual void world_ended(WorldId /*world*/, const Verdict& /*verdict*/) {}
    // The rank is evicted. It may have ended already, or have yet to start.
    virtual void kill_rank(Rank /*rank*/) {}
    // In an ensemble. A machine is then told of a world only once its ranks there may start.
    virtual AttemptHost* attempts() { return nullptr; }

    // For machines that join: see Membership::Host.
    virtual void machine_added(MachineId /*machine*/, std::uint64_t /*token*/) {}
    virtual void machine_joined(MachineId /*machine*/) {}
    virtual void machine_established(MachineId /*machine*/) {}
    // From now on, no connection may prove this machine's crash to that one, unless it has first
    // brought it the word for told().
    virtual void set_aside(MachineId /*machine*/, const std::optional<LifelineWord>& /*word*/) {}
    virtual void seated_again(MachineId /*machine*/) {}
    // Likewise for every machine, and a word with this fence. Each is higher than the last.
    virtual void fence(std::uint32_t /*view*/) {}
    virtual void admission_refused(std::uint64_t /*token*/, const std::string& /*why*/) {}

   protected:
    ~Host() = default;
  };

  Machine(Directory& directory, MachineId self, std::size_t links_per_peer, Host& host,
          Transport& transport);
  ~Machine();

  // These may be called on any thread.
  DataPath& data() { return data_; }
  const EngineClock& clock() const { return clock_; }
  void post(std::function<void()> errand);
  bool from_rank(Turn& turn, const wire::Record& record) override;
  // `arrived` is when it reached the host, if it may have waited there.
  void datagram(MachineId from, Bytes payload, std::optional<Time> arrived = {});
  // In place of beat(), while the engine waits for a disk. It asks not to be expelled yet.
  void excuse_silence(Time so_far);
  void beat();  // every tick
  template <class Question>
  auto ask_membership(Question question) {
    const std::lock_guard lock(membership_mutex_);
    return question(std::as_const(membership_));
  }

  // The rest is for the control plane's thread, which uses the data path with this turn.
  Turn& turn() { return turn_; }
  CheckpointStores& stores() { return stores_; }
  LeaseClock& lease_clock() { return lease_clock_; }
  MachineState state(MachineId machine) const override { return peers_[machine].state; }
  const MachineHealth& health(MachineId machine) const { return peers_[machine].health; }
  LinkLoad link_load() { return monitor_.link_load(); }
  void set_draining(MachineId machine, bool draining);
  void announce_member_order(std::uint32_t member, std::uint32_t order);

  // The first ranks have an error handler from their start, and so even before MPI_Init.
  void note_initial_handler();
  void rank_stopped(Rank rank);
  void rank_continued(Rank rank);
  void note_leftovers(Rank rank);
  void doubt_end(Rank rank) {
    (has_teams() ? world_of(rank) : worlds_.at(kFirstWorld)).progress.may_be_cut_short = true;
  }
  // Before a rank's end. Its last output could be lost with this machine, and nobody would know.
  // So the machine neither reports its own end nor retires until that output is accounted for.
  void hold_end();
  void release_end();
  void note_lost_output();
  void rank_ended(Rank rank, int wait_status);
  bool rank_finalized(Rank rank) const { return has_reached(rank, &LocalRank::finalized); }
  bool rank_has_left(Rank rank);
  void abort_job(const Verdict& verdict);
  void start_world(const WorldStart& start);
  void request_world(const WorldRequest& request);
  void close_slots();
  void abort_world(WorldId world, const Verdict& verdict);
  // For an attempt that has begun here and not ended: see AttemptHost. The first of these has its
  // ranks warned on all its machines, and the second has it killed there.
  void stop_attempt(WorldId id, AttemptCause cause, const std::string& why);
  void doom_attempt(WorldId id, const AttemptResult& why = {});
  void doubt_attempt(WorldId id, const std::string& why);
  void step_ended(WorldId id, const Verdict& verdict);
  // See cluster::Stop for these three.
  void note_sigterm() { tell_membership(&Membership::note_sigterm); }
  void order_stop(StopCause cause) { tell_membership(&Membership::order_stop, cause); }
  void finish_stop_stage(StopStage it) { tell_membership(&Membership::finish_stop_stage, it); }
  bool has_finalized(WorldId id) const { return worlds_.at(id).all_finalized; }  // all its ranks
  // Whether nothing so far keeps it from being done.
  bool may_pass(WorldId id);
  // Whether any attempt, on any machine, has a rank that may still run.
  bool any_attempt_has_ranks();
  // The job, or a later world with ranks here, has finalized and will end by itself.
  bool is_finishing();
  // The job is being stopped, so it ends with the attempts that run.
  void stop_teams();
  // Whether the team has been asked to save, so that it can start again elsewhere.
  bool is_moving(WorldId id) const { return worlds_.at(id).attempt.is_to_move; }
  // Whether all of its ranks, on any machine, have made the last saves that they were asked for.
  bool has_saved(WorldId id) const {
    const auto world = worlds_.find(id);
    return world != worlds_.end() && world->second.muster.tally().is_saved();
  }
  // The team of this local rank has finished a task, or saved at a higher step.
  void note_progress(Rank rank);
  // See Membership for these five.
  void admit(std::uint64_t token, const MachineEntry& entry, bool is_draining = false);
  std::optional<Welcome> welcome(MachineId machine);
  void note_replaced(MachineId machine);
  void take_welcome(const Welcome& welcome);
  void ask_to_join();
  // A new connection carries the link.
  void connected(LinkId link);
  void crash_confirmed(MachineId peer);
  void told(MachineId peer, const LifelineWord& word);
  PathLoad& path_load() { return path_load_; }
  // The machines to begin a run of trials with: see Stalls.
  std::vector<MachineId> witnesses();
  // That many have passed in a row. Returns whether the run should go on.
  bool trial_passed(MachineId witness, std::uint64_t trials);
  // It has answered that many of another machine's in a row. Returns whether to dial it in return.
  bool trial_answered(std::uint64_t trials);
  // A witness has dialled this machine in return.
  void called_back() { called_back_at_ = running(); }

  void tick();
  // Runs what was posted, and sends what is ready. Every other call must be followed by this one.
  void settle();

  Snapshot snapshot();
  checkpoint::Pacer& pacer() { return stores_.pacer(); }

 private:
  struct Peer {
    MachineState state = MachineState::kLive;
    MachineHealth health;
    std::uint32_t link_generation = 0;
    std::optional<Time> awaited_since;  // by anybody here, in its present silence
    bool reclaimed = false;             // its epochs here have been ended, in its present silence
    bool given_up = false;              // local ranks have been told that it is unreachable
    Time vouched_at = kLongAgo;
    Sounder sounder;
    std::uint64_t pauses_told = 0;             // on a stream
    std::optional<wire::MachineChanged> told;  // to local ranks, last
  };

  struct LocalRank {
    Rank rank = 0;
    std::optional<Time> stopped_since;
    bool is_stop_told = false;  // to its targets
    bool paused = false;        // and its targets have been told so
    std::uint32_t pauses = 0;   // begun and ended, as the job has been told
    bool attached = false;
    bool noticed = false;
    bool finalized = false;
    bool has_left = false;  // MPI_Finalize
    bool finalized_announced = false;
    bool ended = false;
    bool dismissed = false;       // with its attempt, so its end is no news
    std::optional<Time> left_at;  // it ended without failing, and the job has yet to be told
  };

  struct LocalAttempt {
    enum class Stage : std::uint8_t { kBeforeRanks, kWithRanks, kAfterRanks, kJudged, kOver };
    Stage stage = Stage::kOver;       // as for any other world
    std::optional<AttemptStep> step;  // that the host is running
    std::optional<Time> aborted_at;
    ensemble::StepRate rate;
    Time ordered_until{};          // the leader wants it to move
    bool is_to_move = false;       // once it has saved
    std::optional<Time> retry_at;  // if it failed while an expelled forerunner could still run
    bool is_warned = false;
    bool is_killed = false;
  };

  struct Lead {
    std::set<std::uint64_t> asked;  // the tokens of attempts that are not yet granted or refused
    std::size_t running = 0;        // attempts, on any machine
    bool is_due = false;
    bool is_leading = false;
    bool has_left = false;
    std::set<std::uint32_t> unstarted;  // teams that are between two attempts
    Time foresee_at{};                  // whether they must wait, while another machine leads
  };

  struct LocalWorld {
    std::vector<LocalRank> ranks;  // in order
    LocalProgress progress;
    bool all_finalized = false;  // so they may leave MPI_Finalize
    bool awaits_writes = false;  // of checkpoints, before it has ended here
    bool awaits_queues = false;  // likewise, for them to be judged
    LocalAttempt attempt;
    checkpoint::Muster muster;
    bool attends_muster = false;
    std::optional<Time> saved_at;  // by the muster, after which its output is awaited
  };

  struct PendingEnd {
    RankEnd end;
    Time since;
    std::vector<data::Origins::Notice> notices;
  };

  // machine.cpp
  Time running() const { return clock_.now().running; }
  void run_errands();
  // Calls a method of Membership, with the running time as its last argument.
  template <class Method, class... Arguments>
  void tell_membership(Method method, const Arguments&... arguments) {
    const std::lock_guard lock(membership_mutex_);
    advance_clock();
    (membership_.*method)(arguments..., running());
  }
  void advance_clock();
  bool is_patient();

  bool has_folder() override { return host_.disk() != nullptr; }
  void send_datagram(MachineId to, Bytes payload) override;
  void machine_changed(MachineId machine, MachineState state) override;
  void rank_failed(const RankEnd& end) override;
  void all_finalized(WorldId world) override;
  void job_failed(const Verdict& flaw) override;
  void dismiss_ranks() override;
  void job_ended(const Verdict& verdict) override;
  void lock_event(const LockEvent& event) override;
  void checkpoint_event(const CheckpointEvent& event) override;

  // worlds.cpp
  bool is_forgotten(Rank rank) const { return directory_.is_forgotten(directory_.world_of(rank)); }
  bool take_amendment(MachineId from, Bytes amendment) override;
  void amendment_made(Bytes amendment, std::size_t machines) override;
  void make_room_for_world(WorldId world) override;
  void world_added(WorldId world, const EarlierNews& missed) override;
  bool add_local_ranks(WorldId world);
  void catch_up(WorldId world, const EarlierNews& missed);
  void world_refused(std::uint64_t token) override;
  void dismiss_world(WorldId world) override;
  void world_ended(WorldId world, const Verdict& verdict) override;
  void forget_ranks();
  void world_superseded(WorldId world) override;
  void erase_worlds();

  // attempts.cpp
  bool is_ensemble() const override { return attempts_ != nullptr; }
  void attempt_added(WorldId id);
  void attempt_changed(WorldId world) override;
  void member_ordered(std::uint32_t member, std::uint32_t order) override;
  void attempt_ended(WorldId world, const AttemptResult& result) override;
  bool is_first_machine_of(WorldId world) const;
  std::optional<AttemptState> state_of_attempt(const LocalWorld& world);
  void note_in_attempt(LocalWorld& world, const AttemptProgress& more);
  void note_killed_rank(LocalWorld& world, Rank rank, int signal);
  void note_lost_contact(LocalWorld& world);
  void run_step(LocalWorld& world, AttemptStep step);
  void follow_attempts();
  void interrupt_attempt(LocalWorld& world, const AttemptState& state);
  void kill_attempt(LocalWorld& world, AttemptCause cause);
  bool advance_attempt(LocalWorld& world, const AttemptState& state);
  void note_expelled_ranks(WorldId world);
  bool awaits_forerunner(LocalWorld& world, const AttemptState& state);
  void judge_attempt(LocalWorld& world, const AttemptState& state);
  void leave_ensemble();
  bool has_errands();
  void lead();

  // teams.cpp
  bool has_teams() const { return directory_.start().has_teams(); }
  void team_started(WorldId world);
  void team_ended(WorldId world, const AttemptResult& result);
  void note_waiting_teams(const std::vector<AttemptStart>& starts);
  void foresee_waits();
  bool can_move(const LocalWorld& world);
  std::set<WorldId> teams_to_move();
  bool had_better_finish(const LocalAttempt& attempt);
  std::set<WorldId> choose_movers();
  void move_team(WorldId id);

  // musters.cpp
  void follow_musters();
  void follow_muster(WorldId id, LocalWorld& world);
  bool take_muster_note(MachineId from, Bytes datagram);

  // balancing.cpp
  ensemble::Load measure_load(const health::CoreReading& cores);
  void balance(const health::CoreReading& cores);
  void take_load(MachineId from, const ensemble::Load& load);
  void take_move_order(const std::vector<WorldId>& worlds);
  bool take_balancing(MachineId from, Bytes datagram);

  // queues.cpp
  void follow_queue(const mirror::Placement& placement);
  bool is_finished(const queue::Header& header) const;
  void judge_queues();

  // new_machines.cpp
  void follow_drain();
  void make_room_for_machines(std::size_t total) override;
  void machine_added(MachineId machine, std::uint64_t token) override;
  void machine_joined(MachineId machine) override;
  void machine_established(MachineId machine, std::uint32_t returns) override;
  void write_off_failures(std::uint32_t seat_changes) override;
  void seat_changed(std::uint32_t index) override;
  void lists_questioned(std::uint32_t turnover) override;
  void admission_refused(std::uint64_t token, const std::string& why) override;
  // new_ranks.cpp
  bool take_request(const wire::Record& record);
  void answer_asker(std::uint64_t token, Rank first, Rank size);
  void call_off_orphans();
  void call_off(WorldId world);
  void rank_evicted(Rank rank) override;

  // local_ranks.cpp
  LocalWorld& world_of(Rank rank) { return worlds_.at(directory_.world_of(rank)); }
  LocalRank& local(Rank rank) {
    return *std::ranges::lower_bound(world_of(rank).ranks, rank, {}, &LocalRank::rank);
  }
  void each_local(const std::function<void(LocalRank&)>& action);
  int expose(Turn& turn, Rank rank, const wire::Expose& window);
  void note(LocalRank& rank, wire::Milestone milestone);
  void tick_ranks();
  void announce_ends(WorldId changed = kFirstWorld);
  bool has_unannounced_ends(const LocalWorld& world) const;
  void announce_progress(LocalWorld& world);
  void announce_if_survivor(const LocalRank& rank);
  void follow_last_writes();

  // rank_news.cpp
  void announce_pause(LocalRank& rank, bool paused);
  void announce_lost_lock(const LockEvent& event);
  void repeat_pauses(MachineId to);
  void announce_finalized();
  bool has_reached(Rank rank, bool LocalRank::*milestone) const;
  void rank_news(const wire::RankNews& news) override;
  void follow_topic(Rank rank, const wire::Follow& follow);
  void tell_finalized();

  // revocation_host.cpp
  bool take_revocation(Turn& turn, const wire::Record& record);
  void context_revoked(WorldId family, const wire::Revocation& revocation) override;
  void revocation_passed_on(const wire::Revocation& revocation) override;
  Rank ranks_known() const override { return ranks_known_; }
  void send_step(MachineId to, const wire::RevocationStep& step, Bytes tail) override;
  bool fence_members(const wire::Revocation& revocation) override;
  void tell_members(WorldId family, const wire::Revocation& revocation) override;
  void gossip(WorldId family, const wire::Revocation& revocation, bool is_urgent) override;
  void answer(Rank caller, const wire::RevokeContext& head) override;

  // placements.cpp
  void placements_wished(const std::vector<mirror::Placement>& placements) override;
  void fence_wanted(std::uint32_t view) override;
  void placed(const mirror::Placement& placement, std::uint32_t view) override;
  void views_lost() override;
  bool to_mirror(Turn& turn, const wire::Record& record) override;

  // health.cpp
  void health_changed(MachineId machine, const MachineHealth& health) override;
  void tick_health();

  // failures.cpp
  void round_due() override;
  void end_passed_on(const wire::End& end) override;
  void final_records_came(Rank rank) override;
  void follow_failure(const RankEnd& end);
  void death_unannounced(Rank rank) override;
  void await_gossip(Rank rank);
  void await_final_records(Rank rank);
  bool note_failure(Rank rank);
  void tell_failure(Rank rank);
  void tell_failures_with_machines(Rank first);
  void tick_pending_failures();

  // peers.cpp
  void silent_machine_awaited(MachineId machine) override;
  void follow_machine(MachineId machine, MachineState state);
  void tick_peers();
  void tell_of_stakes();
  void tell_of_fellows();
  void membership_questioned() override;
  void seek_vouchers();
  void send_vouch(MachineId to, const wire::Vouch& vouch, Standing::Way way);
  void follow_vouch(MachineId from, const wire::Vouch& vouch, Standing::Way way);
  void from_engine(MachineId from, const wire::Record& record) override;
  void watch_links(MachineId machine);
  void watch_path(MachineId machine);
  void follow_sounding(MachineId from, Sounding sounding);
  bool waits_out(const Peer& peer);
  void give_up_when_allowed(MachineId machine);
  void reclaim_machine(MachineId machine, Cause cause);
  void tell_reach(MachineId machine);

  template <wire::Plain Body>
  void tell(const LocalWorld& world, const Body& body) {
    for (const LocalRank& each : world.ranks) data_.router().tell(turn_, each.rank, body);
  }
  template <wire::Plain Body>
  void tell_family(WorldId family, const Body& body) {
    for (const auto& [id, world] : worlds_) {
      if (directory_.world(id).family == family) tell(world, body);
    }
  }
  template <wire::Plain Body>
  void tell_followers(std::uint64_t topic, const Body& body) {
    for (auto each = followers_.lower_bound({topic, 0});
         each != followers_.end() && each->first == topic; ++each)
      data_.router().tell(turn_, each->second, body);
  }
  template <wire::Plain Body>
  void tell_all(const Body& body) {
    for (const auto& [id, world] : worlds_) tell(world, body);
  }

  Directory& directory_;
  MachineId self_;
  Host& host_;
  AttemptHost* const attempts_ = host_.attempts();
  Lead lead_;
  std::set<WorldId> attempts_due_;  // for a look
  std::vector<wire::TeamState> teams_{directory_.start().teams.count};
  std::map<std::uint32_t, Time> expelled_at_;  // when each team last lost ranks that may run on
  std::set<WorldId> team_worlds_;              // that run, on any machine
  Time look_at_musters_at_{};
  ensemble::Balancer balancer_;
  health::CoresUsed cores_used_;
  struct {
    std::int64_t highest = 0;  // of the ranks here, at the last look
    std::int64_t last = 0;     // as in Load
  } steps_;
  bool is_closing_ = false;  // its host has had SIGTERM
  EngineClock clock_;
  LeaseClock lease_clock_;
  PathLoad path_load_;
  Alibi alibi_;
  Panel short_runs_;
  Panel long_runs_;
  Time called_back_at_ = kLongAgo;
  health::Monitor monitor_{[this] { return host_.read_clock(); },
                           std::bind_front(&Host::send_datagram, &host_)};

  std::mutex errands_mutex_;
  std::deque<std::function<void()>> errands_;

  Table<Peer> peers_;
  std::vector<MachineId> giving_up_;
  Time tell_stakes_at_{};
  Standing standing_{directory_, self_};
  Revocations revocations_{directory_, self_, *this};

  std::map<WorldId, LocalWorld> worlds_;  // the first, and those that run here
  std::uint64_t pauses_ = 0;              // the sum of their ranks'
  std::map<std::uint64_t, Rank> askers_;  // that await an answer, by token
  bool job_has_spares_ = false;
  std::set<std::pair<std::uint64_t, Rank>> followers_;  // each with its topic
  IdSet finalized_;
  std::uint32_t finalized_told_ = 0;
  std::vector<PendingEnd> unannounced_;
  Rank ranks_known_ = static_cast<Rank>(directory_.ranks());  // it may lag the directory
  IdSet failed_;                                              // as local ranks have been told
  std::map<WorldId, std::uint32_t> failures_;                 // how many of those, by family
  std::vector<WorldId> superseded_;                           // and yet to be erased
  IdSet heard_out_;                                           // whose final records have come
  struct PendingFailure {
    Time until;
    bool announced = false;  // by gossip
    bool lost = false;       // it is overdue, and local ranks have been told so
    bool overdue_elsewhere = false;
  };
  std::map<Rank, PendingFailure>
      pending_failures_;  // failed, and the gossip or their final records are awaited

  DataPath data_;
  CheckpointStores stores_{data_, host_, *this};
  MirroredWindows mirrors_{data_, *this, stores_, host_.disk()};
  Turn turn_;
  std::mutex membership_mutex_;  // also for advancing the clock
  Membership membership_;
};

}  // namespace tidelock::protocol
