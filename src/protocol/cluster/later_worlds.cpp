#include "protocol/cluster/later_worlds.hpp"

#include <algorithm>

#include "base/format.hpp"
#include "protocol/attempt_host.hpp"

namespace tidelock::protocol::cluster {

LaterWorlds::LaterWorlds(Directory& directory, MachineId self, Gossip& gossip, ExitJudge& first,
                         Chronicle& chronicle, Membership::Host& host,
                         std::deque<std::function<void()>>& calls)
    : directory_(directory),
      self_(self),
      gossip_(gossip),
      roster_(gossip.roster()),
      first_(first),
      chronicle_(chronicle),
      host_(host),
      calls_(calls),
      slots_(directory) {}

std::vector<WorldId> LaterWorlds::running() const {
  std::vector<WorldId> ids;
  ids.reserve(running_.size());
  for (const auto& [id, world] : running_) ids.push_back(id);
  return ids;
}

// A team's attempts start in order, and its latest stays in the chronicle.
bool LaterWorlds::has_had_world(std::uint64_t token) const {
  const auto next = tokens_.lower_bound(token);
  if (next == tokens_.end()) return false;
  return directory_.start().has_teams() ? next->first >> 32 == token >> 32 : next->first == token;
}

bool LaterWorlds::is_free(Place place) const {
  return !is_parted(roster_.state(place.machine)) && slots_.is_free(place);
}

bool LaterWorlds::has_window_handler() const {
  return std::ranges::any_of(
      running_, [](const auto& each) { return each.second.watch.judge.progress().window_handler; });
}

bool LaterWorlds::has_ranks_running_here() const {
  return std::ranges::any_of(
      here_, [](const auto& each) { return !each.second.watch.judge.local().all_ended; });
}

bool LaterWorlds::is_at_work(const World& world) const {
  const ExitJudge& judge = world.watch.judge;
  return !judge.has_ranks().is_subset_of(judge.progress().finalized | roster_.final());
}

bool LaterWorlds::any_at_work() const {
  return std::ranges::any_of(running_,
                             [this](const auto& each) { return is_at_work(each.second); });
}

Verdict LaterWorlds::verdict() const {
  if (teams_left_ > 0) {
    return {kUnfinishedStatus, formatted("the job was stopped before {} of its {} teams were done",
                                         teams_left_, directory_.start().teams.count)};
  }
  if (first_flaw_.status == 0 && team_without_mpi_ && any_team_used_mpi_) {
    return {1, formatted("team {} ended without calling MPI_Init, which other ranks of the job did",
                         *team_without_mpi_)};
  }
  return first_flaw_.status != 0 || first_.makes_losses_good(roster_.final()) ? first_flaw_
                                                                              : first_loss_;
}

// A machine that has resigned will see no view end them.
bool LaterWorlds::keep_job_going() const {
  if (directory_.start().has_teams() ? teams_left_ > 0 && !are_teams_stopped_ : host_.is_ensemble())
    return true;
  if (roster_.has_resigned()) return has_ranks_running_here();
  return !running_.empty() || gossip_.wishes().extend_job();
}

LaterWorlds::World* LaterWorlds::change(WorldId id) {
  const auto found = running_.find(id);
  if (found == running_.end()) return nullptr;
  changed_.insert(id);
  return &found->second;
}

bool LaterWorlds::can_start(const WorldStart& start) const {
  if (!directory_.can_add(start) || !WorldChanges::fits(start)) return false;
  std::set<Place> seen;
  bool are_free = !roster_.has_resigned() && !gossip_.is_expelled();
  for_each_place(start, [&](Place each) { are_free &= is_free(each) && seen.insert(each).second; });
  return are_free;
}

// The job ends once every machine has reported its end in every world. So a machine reports none
// while it asks for a world, and asks for none once it has reported all.
// Nor does one that may retire, for it would not enter the view that has the answer.
bool LaterWorlds::may_ask() const {
  if (gossip_.may_retire_in_next_view()) return false;
  return !first_.progress().ended[self_] || std::ranges::any_of(here_, [this](const auto& each) {
    return !each.second.watch.judge.progress().ended[self_];
  });
}

void LaterWorlds::ask_for(const WorldStart& start) {
  if (gossip_.wishes().has_start(start.token)) return;
  if (has_had_world(start.token) || !may_ask() || !can_start(start)) return refuse(start.token);
  gossip_.wishes().starts.push_back(start);
  wishes_changed_ = true;
}

void LaterWorlds::refuse(std::uint64_t token) {
  calls_.emplace_back([this, token] { host_.world_refused(token); });
}

// One that would not fit even if every other rank ended need not wait. In an ensemble, every slot
// is for its members.
void LaterWorlds::request(const WorldRequest& request, Time now) {
  std::uint64_t slots = 0;
  for_each_machine(~roster_.final(), [&](MachineId id) { slots += directory_.machine(id).slots; });
  const WorldStart& start = request.start;
  if (start.size == 0 || start.size >= slots || has_had_world(start.token) || host_.is_ensemble()) {
    return refuse(start.token);
  }
  requests_.push_back({request, now + timing::kSlotWait});
  requests_due_ = true;
}

// By machine.
std::vector<Room> LaterWorlds::rooms(const MachineSet& machines) const {
  std::vector<Room> rooms(directory_.machines());
  for_each_machine(machines, [&](MachineId id) {
    if (gossip_.health().of(id).draining || closed_.contains(id)) return;
    rooms[id].is_slow = static_cast<bool>(gossip_.health().of(id).slowness);
    rooms[id].times_slow = gossip_.health().times_slow(id);
    for (std::uint32_t slot = 0; slot < directory_.machine(id).slots; ++slot) {
      if (is_free({id, SlotId{slot}})) add_place(rooms[id].runs, {id, SlotId{slot}});
    }
  });
  return rooms;
}

// A silent machine's slots are free until it has parted.
bool LaterWorlds::may_get_slots(const Request& request, Time now) const {
  return now < request.until ||
         !choose_slots(rooms(~roster_.final()), request.start.size, request.start.token).empty();
}

// Each view ends a request's wish, and then it chooses among the slots that are left.
void LaterWorlds::serve_requests(Time now) {
  if (requests_.empty()) return;
  std::vector<Room> free = rooms(roster_.live());
  std::erase_if(requests_, [&](const Request& request) {
    const std::uint64_t token = request.start.token;
    if (has_had_world(token)) return true;
    if (gossip_.wishes().has_start(token)) return false;
    for (MachineId id = 0; id < free.size(); ++id) free[id].has_group = request.group.contains(id);
    WorldStart start = request.start;
    const bool is_wanted = called_off_.erase(token) == 0;
    if (is_wanted) start.slots = choose_slots(free, start.size, token);
    if (is_wanted && start.slots.empty() && may_get_slots(request, now)) return false;
    ask_for(start);
    return !gossip_.wishes().has_start(token);
  });
}

void LaterWorlds::call_off(std::uint64_t token) {
  const auto found = tokens_.find(token);
  if (found == tokens_.end()) {
    called_off_.insert(token);
  } else if (World* world = change(found->second)) {
    world->called_off = true;
  }
}

void LaterWorlds::set_progress(const LocalProgress& progress) {
  World* world = change(progress.world);
  if (world == nullptr) return;
  const WorldProgress before = world->watch.judge.progress();
  world->watch.judge.set_local(progress);
  const AttemptProgress attempt_before = world->attempt;
  world->attempt.merge(progress.attempt);
  world->must_report |=
      is_worth_reporting(progress.world, *world, before) || world->attempt != attempt_before;
}

void LaterWorlds::own_rank_failed(RankEnd end) {
  rank_failed(end);
  World* world = change(directory_.world_of(end.rank));
  if (world == nullptr) return;
  end.called_off = world->called_off || (world->abort && world->abort->status == 0);
  world->watch.announce_later(end);
}

void LaterWorlds::note_late_end(const RankEnd& end) {
  if (World* world = change(directory_.world_of(end.rank))) world->watch.judge.note_late_end(end);
}

void LaterWorlds::note_outlived(WorldId id, const OutlivedLosses& losses) {
  if (World* world = change(id)) world->watch.judge.note_outlived(losses);
}

void LaterWorlds::abort(WorldId id, const Verdict& verdict, Time now) {
  World* world = change(id);
  if (world == nullptr || world->abort) return;
  const Verdict cause = world->watch.judge.first_cause(verdict, roster_.final(), roster_.crashed());
  if (directory_.world(id).order != nullptr) {
    job_abort_ = cause;
  } else {
    note_abort(*world, cause, now);
  }
}

// An abort that follows a rank's death has its origin there. Later losses may be its own doing.
void LaterWorlds::note_abort(World& world, const Verdict& verdict, Time now) {
  world.abort = {.clock_ns = gossip_.detector().shared_clock(now).count(),
                 .origin = place_of_loss(world).value_or(self_),
                 .aborted = true,
                 .status = verdict.status,
                 .reason = verdict.reason.substr(0, VerdictNotice::kLongestReason)};
  world.must_report = true;
}

// Every machine must come to the same directory. So nothing here may depend on what only some know,
// such as whether a slot is free. Whoever asked for the world has checked that, in the last view.
void LaterWorlds::enter(const WorldChanges& changes) {
  std::set<Place> taken;
  for (const WorldStart& each : changes.starts) start(each, taken);
  for (const WorldEnd& each : changes.ends) end(each);
  if (!changes.ends.empty()) gossip_.forget_news();
  review_wishes();
}

void LaterWorlds::start(const WorldStart& start, std::set<Place>& taken) {
  if (has_had_world(start.token) || !directory_.can_add(start)) return;
  WorldStart granted = start;
  granted.slots.clear();
  Rank size = 0;
  bool has_rival = false;
  for_each_place(start, [&](Place place) {
    has_rival |= taken.contains(place);
    if (taken.contains(place) || (size > 0 && size == start.size)) return;
    add_place(granted.slots, place);
    ++size;
  });
  if (start.size == 0 ? has_rival : size < start.size) return;
  for_each_place(granted, [&](Place place) { taken.insert(place); });
  const WorldId id =
      directory_.add_world(granted, [this](WorldId added) { host_.make_room_for_world(added); });
  tokens_.emplace(start.token, id);
  const WorldEntry& entry = directory_.world(id);
  for (Rank rank = entry.first; rank < entry.end; ++rank) slots_.give_to(rank);
  World& world = running_.try_emplace(id, directory_, id, self_).first->second;
  const bool is_here = world.is_here;
  if (is_here) here_.emplace(id, world);
  changed_.insert(id);
  if (called_off_.erase(start.token) > 0) call_off(start.token);
  calls_.emplace_back([this, id, missed = is_here ? gossip_.news_of(entry.family) : EarlierNews{}] {
    host_.world_added(id, missed);
  });
}

void LaterWorlds::end(const WorldEnd& end) {
  const auto ended = running_.extract(end.world);
  if (!ended) return;
  here_.erase(end.world);
  directory_.end_world(end.world);
  const WorldEntry& entry = directory_.world(end.world);
  for (Rank rank = entry.first; rank < entry.end; ++rank) slots_.take_from(rank);
  if (entry.order != nullptr && end.status != 0) {
    first_.count_lost_machines(ended.mapped().watch.judge, roster_.final());
  }
  Verdict& kept = end.is_loss ? first_loss_ : first_flaw_;
  if (entry.order != nullptr && kept.status == 0) kept = {end.status, end.reason};
  if (teams_left_ > 0 && end.attempt) team_ended(end, ended.mapped());
  if (end.attempt)
    calls_.emplace_back([this, end] { host_.attempt_ended(end.world, *end.attempt); });
  calls_.emplace_back([this, end] { host_.world_ended(end.world, {end.status, end.reason}); });
  for (const WorldId old : chronicle_.ended(end)) {
    tokens_.erase(directory_.world(old).token);
    calls_.emplace_back([this, old] { host_.world_superseded(old); });
  }
}

// A wish may be part of a ballot until the view ends, so only then can it be refused for certain.
void LaterWorlds::review_wishes() {
  WorldChanges& wishes = gossip_.wishes();
  const std::size_t settled = std::erase_if(wishes.starts, [this](const WorldStart& start) {
    const auto is_its = [&](const Request& each) { return each.start.token == start.token; };
    if (has_had_world(start.token) || std::ranges::any_of(requests_, is_its)) return true;
    if (can_start(start)) return false;
    refuse(start.token);
    return true;
  });
  std::erase_if(wishes.ends, [this](const WorldEnd& end) { return !running_.contains(end.world); });
  if (settled > 0) {  // so this machine may report its ends
    changed_.insert(kFirstWorld);
    for (const auto& [id, world] : here_) changed_.insert(id);
  }
  requests_due_ = true;
  wishes_changed_ = !wishes.empty();
}

void LaterWorlds::grow(std::size_t machines) {
  slots_.add_machines();
  for (auto& [id, world] : running_) world.watch.grow(machines);
}

void LaterWorlds::machine_changed() {
  changed_.insert(kFirstWorld);  // so that advance() says so, even if there is no other
  for (const auto& [id, world] : running_) changed_.insert(id);
}

void LaterWorlds::rank_left(Rank rank) {
  if (host_.is_ensemble()) return;  // an attempt holds its slots to its end
  slots_.take_from(rank);
  requests_due_ = true;
  for (const Request& request : requests_) {
    if (request.start.order && request.start.order->asker == rank) call_off(request.start.token);
  }
}

void LaterWorlds::rank_failed(const RankEnd& end) {
  rank_left(end.rank);
  if (World* world = change(directory_.world_of(end.rank))) world->watch.rank_failed(end);
}

void LaterWorlds::hear(WorldId id, const WorldReport& report) {
  World* world = change(id);
  if (world == nullptr) return;
  world->watch.judge.merge(report.progress);
  world->attempt.merge(report.attempt);
  const WorldProgress& known = world->watch.judge.progress();
  if (report.progress.initialized == known.initialized &&
      report.progress.communicates == known.communicates &&
      report.progress.has_savers == known.has_savers)
    world->ticks_to_report.reset();
  const auto order = [](const VerdictNotice& its) {
    return std::tie(its.clock_ns, its.origin, its.status, its.reason);
  };
  if (report.abort && (!world->abort || order(*report.abort) < order(*world->abort))) {
    world->abort = report.abort;
  }
}

// News may come later than the heartbeats which show that it was sent, so the grace is given again.
void LaterWorlds::tick(Time now) {
  requests_due_ = true;
  for (auto& [id, world] : here_) {
    if (world.abort || world.watch.all_finalized()) continue;
    if (world.ticks_to_report && --*world.ticks_to_report == 0) change(id)->must_report = true;
    if (world.attempt.has(AttemptProgress::kWarned)) continue;  // the survivors may be saving
    if (directory_.world(id).order != nullptr) world.watch.judge.inherit(first_.progress());
    const std::optional<Verdict> loss = world.watch.overdue_loss(gossip_, now);
    world.overdue_since = loss ? std::optional(world.overdue_since.value_or(now)) : std::nullopt;
    if (loss && now - *world.overdue_since >= timing::kHandlerGrace) abort(id, *loss, now);
  }
}

bool LaterWorlds::advance(Time now) {
  const bool is_out = roster_.has_resigned() || gossip_.is_expelled();
  are_abandoned_ |= is_out && (!running_.empty() || !gossip_.wishes().starts.empty());
  if (is_out && !gossip_.wishes().starts.empty()) review_wishes();
  const bool moves = !changed_.empty();
  while (!changed_.empty() || wishes_changed_ || requests_due_) {
    if (std::exchange(requests_due_, false)) serve_requests(now);
    for (const WorldId id : std::exchange(changed_, {})) {
      if (const auto found = running_.find(id); found != running_.end()) {
        follow(id, found->second, now);
      }
    }
    if (std::exchange(wishes_changed_, false)) gossip_.propose(now);
  }
  return moves;
}

Verdict LaterWorlds::verdict_on(const World& world) const {
  if (world.abort) return {world.abort->status, world.abort->reason};
  return world.watch.judge.verdict(roster_.final(), roster_.crashed());
}

void LaterWorlds::follow(WorldId id, World& world, Time now) {
  ExitJudge& judge = world.watch.judge;
  const bool is_ordered = directory_.world(id).order != nullptr;
  if (is_ordered) {
    judge.inherit(first_.progress());
    first_.adopt(judge.progress());
  }
  if (world.called_off && !world.abort) note_abort(world, {}, now);
  if (host_.is_ensemble()) follow_attempt(id, world, now);
  if (world.is_here) follow_own_ranks(id, world, now);
  report(id, world, now);
  if (world.watch.missing(roster_).any() || std::exchange(world.end_wished, true)) return;
  const Verdict verdict =
      world.abort || !is_ordered || judge.progress().initialized ? verdict_on(world) : Verdict{};
  WorldEnd end{.world = id, .status = verdict.status, .is_loss = judge.progress().exit_code == 0};
  if (host_.is_ensemble()) {
    end.has_used_mpi = judge.progress().initialized ||
                       teams_that_finalized_.contains(AttemptId::of(directory_.world(id)).member);
    end.attempt = directory_.start().has_teams() ? result_of_team(world) : result_of(id, world);
  } else {
    end.reason = verdict.reason.substr(0, VerdictNotice::kLongestReason);
  }
  gossip_.wish_end(end, now);
  wishes_changed_ = true;
}

// Each report holds all that its machine knows, so an end is never heard without its cause.
void LaterWorlds::report(WorldId id, World& world, Time now) {
  if (!std::exchange(world.must_report, false)) return;
  world.ticks_to_report.reset();
  const WorldReport report{world.watch.judge.progress(), world.abort, world.attempt};
  gossip_.learn(
      {.kind = NewsItem::Kind::kWorld, .subject = number_of(id), .report = encode(report)}, now);
}

void LaterWorlds::follow_own_ranks(WorldId id, World& world, Time now) {
  ExitJudge& judge = world.watch.judge;
  world.watch.follow(gossip_, now);
  if (gossip_.is_expelled()) world.watch.follow_expulsion();
  // Only for ranks that finalized. A respawn must not wait for the last words of the dead.
  const bool holds_output = first_.local().holds_output && judge.local().any_survivor;
  // An attempt loses any machine that goes without this report, even by retiring.
  const bool awaits_nobody = world.watch.all_finalized() || host_.is_ensemble();
  if (awaits_nobody && judge.local().all_ended && !judge.progress().ended[self_] && !holds_output &&
      gossip_.wishes().starts.empty()) {
    judge.note_ended(roster_.final(), roster_.crashed());
    world.must_report = true;
  }
  report(id, world, now);
  world.watch.announce_failures(gossip_, now);
  if (world.abort && !std::exchange(world.told_to_dismiss, true)) {
    calls_.emplace_back([this, id] { host_.dismiss_world(id); });
  }
  if (!world.abort && world.watch.all_finalized() && !std::exchange(world.told_finalized, true)) {
    calls_.emplace_back([this, id] { host_.all_finalized(id); });
  }
}

}  // namespace tidelock::protocol::cluster
