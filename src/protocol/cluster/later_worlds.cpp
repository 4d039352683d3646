#include "protocol/cluster/later_worlds.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {

LaterWorlds::LaterWorlds(Directory& directory, MachineId self, Gossip& gossip,
                         const WorldProgress& first, Membership::Host& host,
                         std::deque<std::function<void()>>& calls)
    : directory_(directory),
      self_(self),
      gossip_(gossip),
      roster_(gossip.roster()),
      first_(first),
      host_(host),
      calls_(calls),
      slots_(directory) {}

bool LaterWorlds::is_free(Place place) const {
  return !is_parted(roster_.state(place.machine)) && slots_.is_free(place);
}

bool LaterWorlds::has_window_handler() const {
  return std::ranges::any_of(
      running_, [](const auto& each) { return each.second.watch.judge.progress().window_handler; });
}

bool LaterWorlds::has_ranks_running_here() const {
  return std::ranges::any_of(running_, [](const auto& each) {
    return each.second.is_here && !each.second.watch.judge.local().all_ended;
  });
}

// A machine that has resigned will see no view end them.
bool LaterWorlds::keep_job_going() const {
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
  if (!directory_.can_add(start) || start.slots.size() > WorldChanges::kMostRuns) return false;
  std::set<Place> seen;
  bool are_free = !roster_.has_resigned() && !gossip_.is_expelled();
  for_each_place(start, [&](Place each) { are_free &= is_free(each) && seen.insert(each).second; });
  return are_free;
}

// The job ends once every machine has reported its end in every world. So a machine reports none
// while it asks for a world, and asks for none once it has reported all.
bool LaterWorlds::may_ask() const {
  return !first_.ended[self_] || std::ranges::any_of(running_, [this](const auto& each) {
    return each.second.is_here && !each.second.watch.judge.progress().ended[self_];
  });
}

void LaterWorlds::ask_for(const WorldStart& start) {
  if (gossip_.wishes().has_start(start.token)) return;
  if (tokens_.contains(start.token) || !may_ask() || !can_start(start)) {
    calls_.emplace_back([this, token = start.token] { host_.world_refused(token); });
    return;
  }
  gossip_.wishes().starts.push_back(start);
  wishes_changed_ = true;
}

void LaterWorlds::set_progress(const LocalProgress& progress) {
  World* world = change(progress.world);
  if (world == nullptr) return;
  const WorldProgress before = world->watch.judge.progress();
  world->watch.judge.set_local(progress);
  world->must_report |= world->watch.judge.progress() != before;
}

void LaterWorlds::own_rank_failed(const RankEnd& end) {
  rank_failed(end);
  if (World* world = change(directory_.world_of(end.rank))) world->watch.announce_later(end);
}

void LaterWorlds::note_late_end(const RankEnd& end) {
  if (World* world = change(directory_.world_of(end.rank))) world->watch.judge.note_late_end(end);
}

void LaterWorlds::abort(WorldId id, const Verdict& verdict, Time now) {
  World* world = change(id);
  if (world == nullptr || world->abort) return;
  const Verdict cause = world->watch.judge.first_cause(verdict, roster_.final(), roster_.crashed());
  world->abort = {.clock_ns = gossip_.detector().shared_clock(now).count(),
                  .origin = self_,
                  .aborted = true,
                  .status = cause.status,
                  .reason = cause.reason.substr(0, VerdictNotice::kLongestReason)};
  world->must_report = true;
}

// Every machine must come to the same directory. So nothing here may depend on what only some know,
// such as whether a slot is free. Whoever asked for the world has checked that, in the last view.
void LaterWorlds::enter(const View& view) {
  std::set<Place> taken;
  for (const WorldStart& each : view.changes.starts) start(each, taken);
  for (const WorldEnd& each : view.changes.ends) end(each);
  if (!view.changes.ends.empty()) gossip_.forget_news();
  review_wishes();
}

void LaterWorlds::start(const WorldStart& start, std::set<Place>& taken) {
  if (tokens_.contains(start.token) || !directory_.can_add(start)) return;
  bool is_first_there = true;
  for_each_place(start, [&](Place place) { is_first_there &= !taken.contains(place); });
  if (!is_first_there) return;
  for_each_place(start, [&](Place place) { taken.insert(place); });
  tokens_.insert(start.token);
  const WorldId id = directory_.add_world(start);
  const WorldEntry& entry = directory_.world(id);
  for (Rank rank = entry.first; rank < entry.end; ++rank) slots_.give_to(rank);
  const bool is_here = running_.try_emplace(id, directory_, id, self_).first->second.is_here;
  changed_.insert(id);
  calls_.emplace_back([this, id, missed = is_here ? gossip_.news_of(entry.family) : EarlierNews{}] {
    host_.world_added(id, missed);
  });
}

void LaterWorlds::end(const WorldEnd& end) {
  if (running_.erase(end.world) == 0) return;
  directory_.end_world(end.world);
  const WorldEntry& entry = directory_.world(end.world);
  for (Rank rank = entry.first; rank < entry.end; ++rank) slots_.take_from(rank);
  calls_.emplace_back([this, end] { host_.world_ended(end.world, {end.status, end.reason}); });
}

// A wish may be part of a ballot until the view ends, so only then can it be refused for certain.
void LaterWorlds::review_wishes() {
  WorldChanges& wishes = gossip_.wishes();
  const std::size_t settled = std::erase_if(wishes.starts, [this](const WorldStart& start) {
    if (tokens_.contains(start.token)) return true;
    if (can_start(start)) return false;
    calls_.emplace_back([this, token = start.token] { host_.world_refused(token); });
    return true;
  });
  std::erase_if(wishes.ends, [this](const WorldEnd& end) { return !running_.contains(end.world); });
  if (settled > 0) machine_changed();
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

void LaterWorlds::rank_failed(const RankEnd& end) {
  slots_.take_from(end.rank);
  if (World* world = change(directory_.world_of(end.rank))) world->watch.rank_failed(end);
}

void LaterWorlds::hear(WorldId id, const WorldReport& report) {
  World* world = change(id);
  if (world == nullptr) return;
  world->watch.judge.merge(report.progress);
  const auto order = [](const VerdictNotice& its) { return std::pair(its.clock_ns, its.origin); };
  if (report.abort && (!world->abort || order(*report.abort) < order(*world->abort))) {
    world->abort = report.abort;
  }
}

// News may come later than the heartbeats which show that it was sent, so the grace is given again.
void LaterWorlds::tick(Time now) {
  for (auto& [id, world] : running_) {
    if (!world.is_here || world.abort || world.watch.all_finalized()) continue;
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
  while (!changed_.empty() || wishes_changed_) {
    for (const WorldId id : std::exchange(changed_, {})) {
      if (const auto found = running_.find(id); found != running_.end()) {
        follow(id, found->second, now);
      }
    }
    if (std::exchange(wishes_changed_, false)) gossip_.propose(now);
  }
  return moves;
}

void LaterWorlds::follow(WorldId id, World& world, Time now) {
  if (world.is_here) follow_own_ranks(id, world, now);
  if (world.watch.missing(roster_).any() || std::exchange(world.end_wished, true)) return;
  const Verdict verdict = world.abort
                              ? Verdict{world.abort->status, world.abort->reason}
                              : world.watch.judge.verdict(roster_.final(), roster_.crashed());
  gossip_.wish_end({id, verdict.status, verdict.reason.substr(0, VerdictNotice::kLongestReason)},
                   now);
  wishes_changed_ = true;
}

// Each report holds all that its machine knows, so an end is never heard without its cause.
void LaterWorlds::follow_own_ranks(WorldId id, World& world, Time now) {
  ExitJudge& judge = world.watch.judge;
  world.watch.follow(gossip_, now);
  if (gossip_.is_expelled()) world.watch.follow_expulsion();
  if (world.watch.all_finalized() && judge.local().all_ended && !judge.progress().ended[self_] &&
      gossip_.wishes().starts.empty()) {
    judge.note_ended(roster_.final(), roster_.crashed());
    world.must_report = true;
  }
  if (std::exchange(world.must_report, false)) {
    const WorldReport report{judge.progress(), world.abort};
    gossip_.learn(
        {.kind = NewsItem::Kind::kWorld, .subject = number_of(id), .report = encode(report)}, now);
  }
  world.watch.announce_failures(gossip_, now);
  if (world.abort && !std::exchange(world.told_to_dismiss, true)) {
    calls_.emplace_back([this, id] { host_.dismiss_world(id); });
  }
  if (!world.abort && world.watch.all_finalized() && !std::exchange(world.told_finalized, true)) {
    calls_.emplace_back([this, id] { host_.all_finalized(id); });
  }
}

}  // namespace tidelock::protocol::cluster
