// The part of a later world's life that only attempts have.
#include "base/format.hpp"
#include "protocol/cluster/later_worlds.hpp"

namespace tidelock::protocol::cluster {

constexpr int kTicksForFirstMachine = 2s / timing::kTick;

static bool has_ranks(const ExitJudge& judge, const MachineSet& final) {
  MachineSet left_behind = judge.progress().leftovers;
  left_behind.resize(judge.has_ranks().size());
  return !judge.has_ranks().is_subset_of(judge.progress().ended | left_behind | final);
}

static bool has_only_steps(const ExitJudge& judge, const MachineSet& final) {
  return judge.progress().leftovers.any() && !has_ranks(judge, final);
}

// A machine is needed until it has written its ranks' output, whatever handlers they have.
void LaterWorlds::follow_attempt(WorldId id, World& world, Time now) {
  const ExitJudge& judge = world.watch.judge;
  const auto lost = ((roster_.final() & judge.has_ranks()) - judge.progress().ended).find_first();
  if (lost != MachineSet::npos) {
    const char* how = roster_.crashed()[lost] ? "crashed" : "fell silent and was expelled";
    world.attempt.merge({{.cause = AttemptCause::kMachine,
                          .status = 1,
                          .reason = formatted("{} {}", directory_.machine(lost).name, how)},
                         AttemptProgress::kDoomed});
  }
  const bool is_team = directory_.start().has_teams();
  if (world.is_here) {
    const auto silent =
        (judge.has_ranks() - roster_.reachable() - roster_.final() - judge.progress().finalized)
            .find_first();
    if (!world.abort && silent != MachineSet::npos) note_silence(world, silent);
    if (!world.abort && is_team && !roster_.has_majority()) note_silence(world, self_);
  }
  if (world.is_here && !world.abort && world.attempt.has(AttemptProgress::kDoomed)) {
    const bool had_news = world.must_report;
    note_abort(world, {.status = 1}, now);
    if (is_team) world.must_report = had_news;  // every machine hears of the loss itself
  }
  const std::tuple state(world.attempt, world.abort.has_value(),
                         world.watch.missing(roster_).count());
  if ((world.is_here && std::exchange(world.told_of_attempt, state) != state) ||
      (is_team && has_only_steps(judge, roster_.final())))
    calls_.emplace_back([=, this] { host_.attempt_changed(id); });
}

// Where the job does not wait out a silence, calls fail for it. The model may yet cope, and pass.
void LaterWorlds::note_silence(World& world, MachineId silent) {
  const Time hold_limit = directory_.start().hold_limit;
  const bool is_team = directory_.start().has_teams();
  const bool fails_calls =
      is_team || (hold_limit != 0s && hold_limit < roster_.expel_after()) || has_window_handler();
  if (!fails_calls) return;
  const AttemptProgress before = world.attempt;
  world.attempt.merge(
      {{.cause = is_team ? AttemptCause::kStalled : AttemptCause::kMachine,
        .reason = formatted("{} was silent for a while", directory_.machine(silent).name)}});
  world.must_report |= world.attempt != before;
}

// The others have found this machine silent, which it never does itself. It learns that from their
// clocks, so its ranks may have aborted just before.
void LaterWorlds::note_own_silence() {
  if (!directory_.start().has_teams()) return;
  for (const auto& [id, world] : here_) note_silence(*change(id), self_);
}

// The one rule for teams and members. An abort cuts ranks short even if its code is 0.
bool LaterWorlds::has_failed(const World& world) const {
  return world.abort || world.attempt.has(AttemptProgress::kDoomed) ||
         world.attempt.has(AttemptProgress::kFlawed) ||
         (!is_at_work(world) && verdict_on(world).status != 0);
}

bool LaterWorlds::any_attempt_has_ranks() const {
  return std::ranges::any_of(running_, [this](const auto& each) {
    return has_ranks(each.second.watch.judge, roster_.final());
  });
}

std::optional<AttemptState> LaterWorlds::attempt_state(WorldId id) const {
  const auto found = running_.find(id);
  if (found == running_.end()) return std::nullopt;
  const World& world = found->second;
  AttemptState state{world.attempt, world.abort.has_value(), has_failed(world),
                     may_be_cut_short(world)};
  if (world.watch.missing(roster_).reset(self_).none()) state.verdict = verdict_on(world);
  if (directory_.start().has_teams() && has_only_steps(world.watch.judge, roster_.final()) &&
      !state.has_failed && !state.may_be_cut_short)
    state.progress.flags |= AttemptProgress::kPassed;  // its ranks have
  return state;
}

std::optional<MachineId> LaterWorlds::place_of_loss(const World& world) const {
  const WorldProgress& progress = world.watch.judge.progress();
  if (!progress.any_lost ||
      !world.watch.judge.is_failure({progress.lost_rank, progress.lost_status}))
    return std::nullopt;
  return directory_.machine_of(progress.lost_rank);
}

// Healthy ranks exit with a failure too, once they hear of an abort or a death.
MachineId LaterWorlds::place_of_failure(WorldId id, const World& world) const {
  const WorldProgress& progress = world.watch.judge.progress();
  const AttemptCause cause = world.attempt.result.cause;
  if (cause != AttemptCause::kPrepare && cause != AttemptCause::kCheck) {
    if (cause == AttemptCause::kProgram) {
      if (world.abort) return world.abort->origin;
      if (const auto place = place_of_loss(world)) return *place;
    }
    if (progress.exit_code != 0) return progress.exit_machine;
    if (world.abort) return world.abort->origin;
  }
  return directory_.machine_of(directory_.world(id).first);
}

AttemptResult LaterWorlds::result_of(WorldId id, const World& world) const {
  AttemptResult result = world.attempt.outcome();
  const MachineId suspect =
      std::exchange(result.suspect, std::nullopt).value_or(place_of_failure(id, world));
  if (result.cause == AttemptCause::kNone || result.cause > AttemptCause::kStalled) return result;
  std::uint64_t slots = 0;
  for (MachineId other = 0; other < directory_.machines(); ++other) {
    if (other != suspect && !takes_no_attempts(other)) slots += directory_.machine(other).slots;
  }
  if (slots >= directory_.world(id).end - directory_.world(id).first) result.suspect = suspect;
  return result;
}

// No machine of a team has more to do after its own end, so whoever has all their ends can judge.
// A pause or a silence only explains a failure. As in any job, a background step that has failed
// cuts no other rank short.
AttemptResult LaterWorlds::result_of_team(const World& world) const {
  const bool is_warned = world.attempt.has(AttemptProgress::kWarned);
  if (!has_failed(world) && !may_be_cut_short(world)) return {};
  const Verdict verdict = verdict_on(world);
  AttemptProgress all = world.attempt;
  if (verdict.status != 0 || world.abort || is_warned || all.has(AttemptProgress::kDoomed))
    all.merge({{.cause = AttemptCause::kProgram, .reason = verdict.reason}});
  if (all.result.cause == AttemptCause::kCheck) all.result.cause = AttemptCause::kNone;
  if (all.result.status == 0) {
    const auto loss = world.watch.judge.loss(roster_.final(), roster_.crashed());
    all.result.status = verdict.status != 0 ? verdict.status : loss ? loss->status : 1;
  }
  all.result.suspect.reset();
  return all.result;
}

// Teams are one program. So if any has called MPI_Init, one that has not did none of its work, and
// a pipe in its script has hidden that. It may well end before the others have come so far.
void LaterWorlds::team_ended(const WorldEnd& end, const World& world) {
  const std::uint32_t team = AttemptId::of(directory_.world(end.world)).member;
  const WorldProgress& progress = world.watch.judge.progress();
  any_team_used_mpi_ |= end.has_used_mpi;
  if (progress.any_survivor) teams_that_finalized_.insert(team);
  const AttemptResult& result = end.attempt.value();
  if (result.cause != AttemptCause::kNone) return;
  --teams_left_;
  // It has given its slots up before its steps had ended, so the job answers for those.
  if (world.attempt.has(AttemptProgress::kInDoubt)) {
    WorldProgress left;
    left.leftovers = progress.leftovers;
    first_.adopt(left);
  }
  if (!end.has_used_mpi && !team_without_mpi_) team_without_mpi_ = team;
  if (result.status != 0 && first_flaw_.status == 0)
    first_flaw_ = {result.status, formatted("team {} failed: {}", team, result.reason)};
}

// All machines hear every report, and a loss may strike a hundred teams on each of a dozen. So a
// team's machine says little that the others can do without. Once it is aborted, that is all but
// its end. That the program uses MPI or saves is left to the first machine for a while.
bool LaterWorlds::is_worth_reporting(WorldId id, World& world, WorldProgress before) const {
  const WorldProgress& progress = world.watch.judge.progress();
  before.may_be_cut_short = progress.may_be_cut_short;  // it leaves with the end
  if (!directory_.start().has_teams()) return progress != before;
  if (world.abort || progress == before) return false;
  if (directory_.is_on(directory_.world(id).first, self_)) return true;
  before.initialized = progress.initialized;
  before.communicates = progress.communicates;
  before.has_savers = progress.has_savers;
  if (progress == before && !world.ticks_to_report) world.ticks_to_report = kTicksForFirstMachine;
  return progress != before;
}

// A team that saves is spared the signal, and may finish instead.
bool LaterWorlds::may_be_cut_short(const World& world) {
  const WorldProgress& progress = world.watch.judge.progress();
  return world.attempt.has(AttemptProgress::kWarned) &&
         (progress.may_be_cut_short || !progress.has_savers);
}

void LaterWorlds::hurry_reports() {
  for (auto& [id, world] : here_) {
    if (world.ticks_to_report) world.ticks_to_report = 1;
  }
}

bool LaterWorlds::has_savers(WorldId id) const {
  const auto found = running_.find(id);
  return found != running_.end() && found->second.watch.judge.progress().has_savers;
}

// Every machine knows where the first attempts lie, so each adds them by itself.
void LaterWorlds::start_teams() {
  const Teams& teams = directory_.start().teams;
  std::vector<std::uint32_t> used(directory_.machines());
  auto machine = teams.machine_of.begin();
  for (std::uint32_t team = 0; team < teams.count; ++team) {
    WorldStart first{.token = AttemptId{team, 1}.token()};
    for (Rank rank = 0; rank < teams.size; ++rank, ++machine)
      add_place(first.slots, {*machine, SlotId{used[*machine]++}});
    std::set<Place> taken;
    start(first, taken);
  }
}

void LaterWorlds::stop_teams() {
  are_teams_stopped_ = true;
  changed_.insert(kFirstWorld);
}

// A scheduler that ends a job may signal each host by itself.
void LaterWorlds::close_slots(MachineId machine) {
  closed_.insert(machine);
  MachineSet open = ~roster_.final();
  for (const MachineId closed : closed_) open.reset(closed);
  if (open.none() && directory_.start().has_teams()) stop_teams();
}

bool LaterWorlds::takes_no_attempts(MachineId id) const {
  return are_teams_stopped_ || is_parted(roster_.state(id)) || closed_.contains(id) ||
         gossip_.health().of(id).draining;
}

bool LaterWorlds::leads() const {
  const MachineSet able = roster_.live() - roster_.resigned();
  auto first = able.find_first();
  while (first < self_ && !directory_.has_joined(first)) first = able.find_next(first);
  return first == self_ && directory_.has_joined(self_) && roster_.has_majority();
}

std::vector<MachineOffer> LaterWorlds::offers() const {
  using enum MachineOffer::State;
  std::vector<MachineOffer> all;
  for (Room& room : rooms(roster_.live())) {
    const auto id = static_cast<MachineId>(all.size());
    const bool is_away = roster_.state(id) != MachineState::kLive || !directory_.has_joined(id);
    const bool is_gone = takes_no_attempts(id);
    const MachineOffer::State state = is_gone        ? kGone
                                      : is_away      ? kAway
                                      : room.is_slow ? kSlow
                                                     : kOpen;
    all.push_back({state, directory_.machine(id).slots, std::move(room.runs), room.times_slow > 0});
  }
  return all;
}

}  // namespace tidelock::protocol::cluster
