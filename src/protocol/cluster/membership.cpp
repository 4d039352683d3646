// Joins the gossip to the job's worlds and its termination, and tells the host what comes of them.
#include "protocol/cluster/membership.hpp"

#include "protocol/cluster/assurance.hpp"
#include "protocol/cluster/stop.hpp"
#include "protocol/cluster/termination.hpp"

namespace tidelock::protocol {

using namespace cluster;

struct Membership::Parts {
  Parts(Directory& shared, MachineId self_id, Host& owner, Time now)
      : directory(shared),
        self(self_id),
        host(owner),
        first(directory, kFirstWorld, self),
        gossip(directory, self,
               {.send = [this](MachineId to, Bytes payload) { host.send_datagram(to, payload); },
                .machine_changed = [this](MachineId m, MachineState s) { machine_changed(m, s); },
                .health_changed = [this](MachineId machine) { health_changed(machine); },
                .heard = [this](const NewsItem& item) { heard(item); },
                .entered = [this](const WorldChanges& changes) { entered(changes); },
                .amended = [this](Bytes bytes, std::size_t before) { amended(bytes, before); },
                .add_machine = [this](const Admission& admission) { add_machine(admission); },
                .write_off_failures = [this] { write_off_failures(); },
                .views_lost = [this] { views_lost(); },
                .progress = first.judge.progress()},
               now),
        later(directory, self, gossip, first.judge, chronicle, host, calls),
        termination(self, first, later, gossip) {}

  void machine_changed(MachineId machine, MachineState state) {
    calls.emplace_back([=, this] { host.machine_changed(machine, state); });
    later.machine_changed();
    termination.machine_changed(machine);
  }

  void amended(Bytes amendment, std::size_t machines) {
    calls.emplace_back([this, bytes = std::vector(amendment.begin(), amendment.end()), machines] {
      host.amendment_made(bytes, machines);
    });
  }

  void entered(const WorldChanges& changes) {
    if (!changes.empty()) termination.later_worlds_changed();
    for (const MachineId machine : changes.joins) {
      if (machine >= directory.machines() || !directory.has_joined(machine)) continue;
      calls.emplace_back([=, this] { host.machine_joined(machine); });
    }
    for (const mirror::Placement& decided : changes.placements) {
      std::erase_if(gossip.wishes().placements, [&](const mirror::Placement& wish) {
        return wish.name == decided.name && wish.version <= decided.version;
      });
      if (chronicle.placed(decided))
        calls.emplace_back([=, this] { host.placed(decided, gossip.placed_in()); });
    }
    for (; seat_changes < directory.seat_changes(); ++seat_changes)
      calls.emplace_back([this, index = seat_changes] { host.seat_changed(index); });
    later.enter(changes);
  }

  void views_lost() {
    chronicle.views_lost();
    calls.emplace_back([this] { host.views_lost(); });
  }

  void write_off_failures() {
    calls.emplace_back(
        [this, known = directory.seat_changes()] { host.write_off_failures(known); });
  }

  void add_machine(const Admission& admission) {
    const auto id = static_cast<MachineId>(directory.machines());
    host.make_room_for_machines(id + 1);
    directory.add_machine(admission.entry);
    later.grow(id + 1);
    termination.grow(id + 1);
    calls.emplace_back([=, this, token = admission.token] { host.machine_added(id, token); });
  }

  // As with worlds, a machine that has reported its end must not make the job longer.
  void review_admissions() {
    if (gossip.wishes().admissions.empty()) return;
    const char* why =
        gossip.is_expelled() ? "it is no longer in the job"
        : !termination.is_running() || first.judge.progress().ended[self] ? "the job is ending"
        : !gossip.roster().has_majority() ? "it cannot reach a majority of the job's machines"
                                          : nullptr;
    if (why == nullptr) return;
    for (const Admission& each : std::exchange(gossip.wishes().admissions, {})) {
      calls.emplace_back([this, why, token = each.token] { host.admission_refused(token, why); });
    }
    termination.later_worlds_changed();
  }

  void health_changed(MachineId machine) {
    calls.emplace_back(
        [=, this, health = gossip.health().of(machine)] { host.health_changed(machine, health); });
  }

  // Its word counts for nothing, even if a machine that has yet to hear passes it on.
  bool is_expelled(std::uint64_t machine) const {
    return machine < directory.machines() &&
           gossip.roster().state(static_cast<MachineId>(machine)) == MachineState::kExpelled;
  }

  bool is_first(Rank rank) const { return directory.world_of(rank) == kFirstWorld; }

  void heard(const NewsItem& item) {
    if (item.kind == NewsItem::Kind::kWorld) {
      const std::optional<WorldReport> report = decode_report(item.report, directory);
      if (report) later.hear(WorldId{item.subject}, *report);
      return;
    }
    if (item.kind == NewsItem::Kind::kClosed) return later.close_slots(item.subject);
    if (item.kind == NewsItem::Kind::kLeft) return later.rank_left(item.subject);
    if (item.kind == NewsItem::Kind::kEstablished) {
      calls.emplace_back([=, this] { host.machine_established(item.subject, item.version); });
      return;
    }
    if (item.kind == NewsItem::Kind::kMemberOrder) {
      calls.emplace_back([=, this] { host.member_ordered(item.subject, item.version); });
      return;
    }
    if (item.kind == NewsItem::Kind::kUnannounced) {
      calls.emplace_back([=, this] { host.death_unannounced(item.subject); });
      return;
    }
    if (item.kind == NewsItem::Kind::kEvicted) {
      if (directory.is_on(item.subject, self) && !is_expelled(item.detail)) {
        calls.emplace_back([=, this] { host.rank_evicted(item.subject); });
      }
      return;
    }
    if (item.kind == NewsItem::Kind::kRevoked) {
      if (const auto whole = wire::Revocation::decode(item.report))
        calls.emplace_back([=, this] { host.context_revoked(WorldId{item.subject}, *whole); });
      return;
    }
    if (item.kind == NewsItem::Kind::kRank) {
      calls.emplace_back([=, this] { host.rank_news({item.detail, item.subject, item.version}); });
      return;
    }
    const RankEnd end{item.subject, static_cast<std::int32_t>(item.detail),
                      (item.detail >> 32 & 1) != 0, item.version, (item.detail >> 33 & 1) != 0};
    if (!end.finalizing && !end.called_off && directory.family_of(end.rank) == kFirstWorld) {
      first.judge.count_failure(end.rank);
    }
    later.rank_failed(end);
    if (is_first(end.rank)) termination.rank_failed(end);
    if (!gossip.roster().final()[directory.machine_of(end.rank)]) {
      calls.emplace_back([=, this] { host.rank_failed(end); });
    }
  }

  // Runs after every input. The host is called last, and may call back in.
  void settle(Time now) {
    review_admissions();
    const bool is_ending = !termination.is_running() && !gossip.is_expelled();
    if (std::exchange(absences, gossip.detector().absences()) != gossip.detector().absences())
      later.note_own_silence();
    if (!is_ending && later.advance(now)) termination.later_worlds_changed();
    if (const auto abort = later.take_job_abort()) termination.abort(*abort, now);
    termination.advance(now);
    if (termination.is_watching()) gossip.flush_news();
    if (termination.all_finalized() && !std::exchange(told_finalized, true)) {
      calls.emplace_back([this] { host.all_finalized(kFirstWorld); });
    }
    if (const auto& flaw = termination.flaw(); flaw && !std::exchange(told_flaw, true)) {
      calls.emplace_back([this, given = *flaw] { host.job_failed(given); });
    }
    if (termination.dismisses_ranks() && !std::exchange(told_to_dismiss, true)) {
      calls.emplace_back([this] { host.dismiss_ranks(); });
    }
    if (const auto& verdict = termination.verdict();
        verdict && !std::exchange(told_verdict, true)) {
      calls.emplace_back([this, given = *verdict] { host.job_ended(given); });
    }
    if (std::exchange(is_calling, true)) return;
    for (; !calls.empty(); calls.pop_front()) calls.front()();
    is_calling = false;
  }

  Directory& directory;
  const MachineId self;
  Host& host;
  std::deque<std::function<void()>> calls;  // to the host
  WorldWatch first;
  Gossip gossip;
  Chronicle chronicle{directory};
  LaterWorlds later;
  Termination termination;
  Assurance assurance{self};
  Stop stop{self, gossip, first.judge.progress()};

  std::uint32_t seat_changes = 0;  // that the host has been told of
  std::uint32_t absences = 0;      // that the attempts have been told of
  bool is_retiring = false;
  bool is_calling = false;
  bool told_finalized = false;
  bool told_flaw = false;
  bool told_to_dismiss = false;
  bool told_verdict = false;
};

Membership::Membership(Directory& directory, MachineId self, Host& host, Time now)
    : parts_(std::make_unique<Parts>(directory, self, host, now)) {}

Membership::~Membership() = default;

void Membership::receive(MachineId from, Bytes payload, Time now) {
  if (const std::vector<Bytes> bundle = split_bundle(payload); !bundle.empty()) {
    if (is_running()) parts_->gossip.receive_bundle(from, bundle, now);
    return parts_->settle(now);
  }
  auto datagram = decode(payload, parts_->directory);
  if (!datagram || from == parts_->self) return;
  if (is_running()) {
    parts_->gossip.doubts().screen(from, *datagram, now);
    std::optional<VerdictNotice>& notice = datagram->notice;
    if (notice && notice->aborted && parts_->is_expelled(notice->origin)) notice.reset();
  }
  const bool is_heeded =
      state(from) != MachineState::kExpelled && !parts_->gossip.roster().cut_off()[from];
  if (parts_->termination.is_running()) {
    parts_->gossip.receive(from, *datagram, now);
  } else if (parts_->gossip.has_retired()) {
    parts_->gossip.receive_in_retirement(from, *datagram);
  } else if (parts_->termination.is_watching() && is_heeded && datagram->news) {
    parts_->gossip.receive_failures(*datagram->news, now);
  }
  if (is_heeded && datagram->stop) parts_->stop.receive(*datagram->stop);
  if (is_heeded) parts_->termination.receive(from, *datagram, now);
  parts_->settle(now);
}

// The survivors of a crash may decide a view anew if none of them knows it. So none may learn it
// from the dead: see Views::is_quorum.
bool Membership::receive_amendment(MachineId from, Bytes amendment, Time now) {
  Gossip& gossip = parts_->gossip;
  const auto datagram = decode(amendment, parts_->directory);
  if (!datagram || !datagram->view) return false;
  if (!gossip.roster().crashed()[from]) gossip.receive_view(*datagram->view, now);
  parts_->settle(now);
  return datagram->view->amendments <= gossip.amendments();
}

void Membership::tick(Time now) {
  if (parts_->termination.is_running()) {
    parts_->stop.tick(parts_->host.has_folder(), now);
    if (parts_->stop.is_astir()) parts_->later.hurry_reports();
    parts_->gossip.wish_to_retire(parts_->is_retiring && !parts_->later.has_ranks_running_here() &&
                                  !parts_->stop.holds_machine() &&
                                  !parts_->termination.holds_output() &&
                                  !parts_->gossip.wishes().extend_job());
    parts_->gossip.tick(now);
    parts_->later.tick(now);
    if (parts_->gossip.may_be_moving_lists()) {
      parts_->calls.emplace_back([this, turnover = parts_->gossip.turnover()] {
        parts_->host.lists_questioned(turnover);
      });
    }
    if (parts_->gossip.take_turn_in_round(now))
      parts_->calls.emplace_back([this] { parts_->host.round_due(); });
  } else if (parts_->termination.is_watching()) {
    parts_->gossip.watch(now);
  } else if (parts_->gossip.has_retired()) {
    parts_->gossip.announce_retirement(now);
  }
  parts_->termination.tick(now);
  parts_->settle(now);
}

void Membership::woke(Time slept, Time now) { parts_->gossip.woke(slept, now); }

void Membership::excused(MachineId machine, Time now) { parts_->gossip.excuse(machine, now); }

void Membership::set_path_full(bool is_full, Time /*now*/) {
  parts_->gossip.set_path_full(is_full);
}

bool Membership::is_behind_full_path(MachineId machine) const {
  return parts_->gossip.detector().is_behind_full_path(machine);
}

bool Membership::is_any_path_full() const { return parts_->gossip.detector().is_any_path_full(); }

void Membership::join_round(Time now) {
  parts_->gossip.join_round(now);
  parts_->settle(now);
}

MachineState Membership::state(MachineId machine) const {
  return parts_->gossip.roster().state(machine);
}

MachineHealth Membership::health(MachineId machine) const {
  return parts_->gossip.health().of(machine);
}

bool Membership::is_patient() const {
  return !parts_->first.judge.progress().window_handler && !parts_->later.has_window_handler();
}

bool Membership::is_free(Place place) const { return parts_->later.is_free(place); }

bool Membership::has_later_work() const {
  return parts_->later.keep_job_going() &&
         (parts_->directory.start().has_teams() || parts_->later.any_at_work());
}

bool Membership::has_ended(MachineId machine) const {
  return parts_->first.judge.progress().ended[machine];
}

bool Membership::is_out() const { return is_expelled() || parts_->gossip.roster().has_resigned(); }

bool Membership::is_expelled() const { return state(parts_->self) == MachineState::kExpelled; }

Time Membership::assured_until(Now now) {
  const Gossip& gossip = parts_->gossip;
  if (is_expelled()) return Time::min();
  return parts_->assurance.review(gossip.detector(), gossip.electorate(), gossip.roster().crashed(),
                                  now);
}

bool Membership::any_attempt_has_ranks() const { return parts_->later.any_attempt_has_ranks(); }

std::vector<MachineOffer> Membership::offers() const { return parts_->later.offers(); }

std::optional<AttemptState> Membership::attempt_state(WorldId world) const {
  return parts_->later.attempt_state(world);
}

std::optional<std::vector<MachineOffer>> Membership::offers_if_leading() const {
  if (!is_running() || !parts_->later.leads()) return std::nullopt;
  return parts_->later.offers();
}

bool Membership::is_running() const { return parts_->termination.is_running(); }

StopState Membership::stop_state() const { return parts_->stop.state(); }

// Only attempts have nothing to do with the first world.
bool Membership::world_saves(WorldId world) const {
  return parts_->host.is_ensemble() ? parts_->later.has_savers(world)
                                    : parts_->first.judge.progress().has_savers;
}

bool Membership::may_have_copies() const {
  return parts_->gossip.has_checkpoints() || parts_->gossip.placed_in() > 0;
}

std::size_t Membership::news_kept() const { return parts_->gossip.news_kept(); }

std::size_t Membership::amendments_kept() const { return parts_->gossip.amendments_kept(); }

std::vector<wire::RankNews> Membership::news_on(std::uint64_t topic) const {
  return parts_->gossip.news_on(topic);
}

bool Membership::lacks_gossip(MachineId machine, Time now) const {
  const Detector& detector = parts_->gossip.detector();
  return detector.shared_clock(now) - detector.known_until(machine) > timing::kLinkLimit;
}

std::optional<StakeCount> Membership::count_stakes(Time now) const {
  return parts_->gossip.roster().count_stakes(now);
}

StuckPairs Membership::stuck_pairs(Time now) const {
  StuckPairs found;
  for (const auto& [a, b] : parts_->gossip.stalls().pairs(parts_->gossip.roster().final(), 0s, now))
    found.emplace(std::minmax(a, b));
  return found;
}

Accusers Membership::accusers() const {
  Accusers found;
  for (const auto& [end, other] : parts_->gossip.stalls().charges()) {
    if (state(end) == MachineState::kExpelled && state(other) == MachineState::kLive)
      found[end].insert(other);
  }
  return found;
}

std::vector<MachineId> Membership::lifelines() const {
  std::vector<MachineId> found = parts_->gossip.overlay().neighbours();
  std::erase_if(found, [this](MachineId machine) { return is_parted(state(machine)); });
  return found;
}

std::vector<MachineId> Membership::witnesses() const { return parts_->gossip.witnesses(); }

bool Membership::must_reset_on_leaving(MachineId machine) const {
  return parts_->termination.must_reset_on_leaving(machine);
}

void Membership::stream_connected(MachineId machine, Time /*now*/) {
  parts_->gossip.stream_connected(machine);
}

void Membership::round_trip_completed(MachineId machine, Time now) {
  if (parts_->termination.is_watching()) parts_->gossip.round_trip_completed(machine, now);
  parts_->settle(now);
}

void Membership::stream_stalled(MachineId machine, Time since, Time now) {
  if (parts_->termination.is_watching()) parts_->gossip.stream_stalled(machine, since, now);
  parts_->settle(now);
}

void Membership::stream_recovered(MachineId machine, Time now) {
  if (parts_->termination.is_watching()) parts_->gossip.stream_recovered(machine, now);
  parts_->settle(now);
}

void Membership::note_fence(MachineId machine, std::uint32_t view, Time /*now*/) {
  parts_->gossip.note_fence(machine, view);
}

void Membership::crash_confirmed(MachineId machine, Time now) {
  parts_->termination.connection_closed(machine, now);
  parts_->settle(now);
}

void Membership::trial_passed(std::uint64_t trials, Time now) {
  if (parts_->termination.is_running()) parts_->gossip.trial_passed(trials, now);
  parts_->settle(now);
}

void Membership::announce_draining(MachineId machine, bool draining, Time now) {
  const auto item = parts_->gossip.health().set_draining(machine, draining);
  if (item && parts_->termination.is_running()) parts_->gossip.learn(*item, now);
  parts_->settle(now);
}

void Membership::announce_member_order(std::uint32_t member, std::uint32_t order, Time now) {
  if (parts_->termination.is_running())
    parts_->gossip.learn({NewsItem::Kind::kMemberOrder, member, 0, order}, now);
  parts_->settle(now);
}

void Membership::announce_slowness(const Slowness& slowness, Time now) {
  const auto item = parts_->gossip.health().set_slowness(parts_->self, slowness);
  if (item && parts_->termination.is_running()) parts_->gossip.learn(*item, now);
  parts_->settle(now);
}

void Membership::announce_rank_failed(const RankEnd& end, Time now) {
  parts_->is_first(end.rank) ? parts_->termination.own_rank_failed(end)
                             : parts_->later.own_rank_failed(end);
  parts_->settle(now);
}

// The first world's ranks need not wait for a silent machine that has only new ranks. A new rank
// may leave long before the job ends, and a machine that is silent then may return.
void Membership::announce_survivor(WorldId world) {
  const cluster::Roster& roster = parts_->gossip.roster();
  cluster::ExitJudge& judge = parts_->first.judge;
  if (world == kFirstWorld) {
    judge.note_outlived(judge.losses_so_far(roster.final(), ~roster.live()));
  } else {
    parts_->later.note_outlived(world, judge.losses_so_far(roster.final(), roster.final()));
  }
}

void Membership::announce_late_end(const RankEnd& end) {
  parts_->is_first(end.rank) ? parts_->first.judge.note_late_end(end)
                             : parts_->later.note_late_end(end);
}

void Membership::announce_left(Rank rank, Time now) {
  const bool any_at_work = !parts_->first.all_finalized() || parts_->later.any_at_work();
  if (parts_->termination.is_running() && any_at_work) {
    parts_->gossip.learn({NewsItem::Kind::kLeft, rank}, now);
  }
  parts_->settle(now);
}

// Every machine knows where the mirrored windows are.
void Membership::announce_stakes(StakeCount count, Time now) {
  const Stakes of_lists = count.stakes();
  parts_->chronicle.for_each_window([&](const auto& holders) { count.add(holders); });
  if (is_running()) parts_->gossip.announce_stakes(of_lists, count.stakes(), now);
}

void Membership::pass_on_death(Rank rank, Time now) {
  if (is_running()) parts_->gossip.learn({NewsItem::Kind::kUnannounced, rank}, now);
  parts_->settle(now);
}

void Membership::announce_eviction(Rank rank, Time now) {
  if (parts_->termination.is_running()) {
    parts_->gossip.learn({NewsItem::Kind::kEvicted, rank, parts_->self}, now);
    parts_->gossip.send_all_news();
  }
  parts_->settle(now);
}

void Membership::announce_revoked(WorldId family, const wire::Revocation& revocation, Time now) {
  const NewsItem item{NewsItem::Kind::kRevoked, number_of(family), revocation.head.context, 0,
                      revocation.encode()};
  if (parts_->termination.is_running()) parts_->gossip.learn(item, now);
  parts_->settle(now);
}

void Membership::announce_revoked_now(WorldId family, const wire::Revocation& revocation,
                                      Time now) {
  announce_revoked(family, revocation, now);
  if (parts_->termination.is_running()) parts_->gossip.send_all_news();
}

void Membership::announce_rank_news(const wire::RankNews& news, Time now) {
  if (parts_->termination.is_running())
    parts_->gossip.learn({NewsItem::Kind::kRank, news.rank, news.topic, news.version}, now);
  parts_->settle(now);
}

void Membership::announce_abort(const Verdict& verdict, Time now) {
  parts_->termination.abort(verdict, now);
  parts_->settle(now);
}

void Membership::conclude(const Verdict& verdict, Time now) {
  parts_->termination.conclude(verdict, now);
  parts_->settle(now);
}

void Membership::abort_world(WorldId world, const Verdict& verdict, Time now) {
  if (world == kFirstWorld) return announce_abort(verdict, now);
  parts_->later.abort(world, verdict, now);
  parts_->settle(now);
}

void Membership::start_world(const WorldStart& start, Time now) { start_worlds({start}, now); }

void Membership::start_worlds(const std::vector<WorldStart>& starts, Time now) {
  for (const WorldStart& start : starts) parts_->later.ask_for(start);
  parts_->settle(now);
}

void Membership::start_teams(Time now) {
  parts_->later.start_teams();
  parts_->settle(now);
}

void Membership::stop_teams(Time now) {
  parts_->later.stop_teams();
  close_slots(now);
}

void Membership::admit(std::uint64_t token, const MachineEntry& entry, bool is_draining, Time now) {
  parts_->gossip.wishes().admissions.push_back({token, entry, is_draining});
  parts_->review_admissions();
  if (parts_->termination.is_running()) parts_->gossip.propose(now);
  parts_->settle(now);
}

void Membership::announce_replaced(MachineId machine, Time now) {
  parts_->gossip.learn({cluster::NewsItem::Kind::kResigned, machine}, now);
  parts_->settle(now);
}

bool Membership::may_be_over() const {
  return !is_running() || parts_->first.judge.progress().ended[parts_->self];
}

std::optional<Welcome> Membership::welcome(MachineId machine) {
  if (parts_->gossip.is_expelled()) return std::nullopt;
  return parts_->gossip.welcome(machine, parts_->chronicle.recaps(parts_->later.running()));
}

void Membership::catch_up(const Welcome& welcome, Time now) {
  for (const std::vector<std::byte>& bytes : welcome.parts) {
    if (const std::optional<Recap> recap = decode_recap(bytes)) {
      if (recap->views_lost) parts_->views_lost();
      parts_->gossip.catch_up(*recap, now);
      continue;
    }
    const Datagram part = decode(bytes, parts_->directory).value();
    parts_->gossip.catch_up(welcome.from, part, now);
    if (part.progress) parts_->termination.receive(welcome.from, part, now);
  }
  parts_->settle(now);
}

void Membership::ask_to_join(Time now) {
  parts_->gossip.wish_to_join();
  if (parts_->termination.is_running()) parts_->gossip.propose(now);
  parts_->settle(now);
}

void Membership::set_retiring(bool retiring) { parts_->is_retiring = retiring; }

void Membership::request_world(const WorldRequest& request, Time now) {
  parts_->later.request(request, now);
  parts_->settle(now);
}

void Membership::note_checkpoints(Time now) {
  if (is_running()) parts_->gossip.learn({NewsItem::Kind::kCheckpoints}, now);
  parts_->settle(now);
}

void Membership::note_lists_rested(std::uint32_t turnover, Time /*now*/) {
  parts_->gossip.note_lists_rested(turnover);
}

void Membership::note_fellows(const Fellows& fellows, Time /*now*/) {
  parts_->gossip.note_fellows(fellows);
}

void Membership::note_told_aside(std::uint32_t seat_changes, Time /*now*/) {
  parts_->gossip.note_told_aside(seat_changes);
}

// The others must hear of it before they hear that the slots are closed, which may end the job.
void Membership::note_sigterm(Time now) {
  parts_->stop.note_signal(now);
  if (is_running()) parts_->stop.tick(parts_->host.has_folder(), now);
}

void Membership::order_stop(StopCause cause, Time /*now*/) { parts_->stop.order(cause); }

void Membership::finish_stop_stage(StopStage stage, Time /*now*/) { parts_->stop.finish(stage); }

void Membership::close_slots(Time now) {
  if (parts_->termination.is_running()) {
    parts_->gossip.learn({NewsItem::Kind::kClosed, parts_->self}, now);
  }
  parts_->settle(now);
}

void Membership::wish_placements(const std::vector<mirror::Placement>& placements, Time now) {
  parts_->gossip.wishes().placements = placements;
  if (!placements.empty() && is_running()) parts_->gossip.propose(now);
  parts_->settle(now);
}

void Membership::call_off_world(std::uint64_t token, Time now) {
  parts_->later.call_off(token);
  parts_->settle(now);
}

void Membership::announce_progress(const LocalProgress& progress, Time now) {
  if (progress.world == kFirstWorld && !progress.holds_output && parts_->termination.holds_output())
    parts_->later.machine_changed();
  progress.world == kFirstWorld ? parts_->termination.set_progress(progress)
                                : parts_->later.set_progress(progress);
  parts_->settle(now);
}

}  // namespace tidelock::protocol
