#include "launch/machine/restart_costs.hpp"

#include <cmath>
#include <set>

#include "launch/watch/records.hpp"
#include "protocol/attempt.hpp"
#include "protocol/timing.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kLongestUntilRestore = 60s;  // a program that takes longer may have no saves
constexpr Time kUntilPaceShows = 2s;

std::optional<Standing::Mark> read_mark(const wire::TimeAccount::Mark& mark, Time now) {
  const Time noted_at = std::clamp(mark.noted_at.load(), 0ns, now);
  if (noted_at == Time{}) return {};
  constexpr Time kOldest = 87'600h;
  return Standing::Mark{std::max<std::int64_t>(mark.step, -1), noted_at,
                        noted_at - std::clamp(mark.age.load(), 0ns, kOldest)};
}

std::set<MachineId> machines_of(const Directory& directory, WorldId id) {
  std::set<MachineId> machines;
  for (Rank rank = directory.world(id).first; rank < directory.world(id).end; ++rank)
    machines.insert(directory.machine_of(rank));
  return machines;
}

std::int64_t steps_between(std::int64_t from, std::int64_t to) {
  return to > from && to > 0 ? to - std::max<std::int64_t>(from, 0) : 0;
}

}  // namespace

void Standing::update(const wire::TimeAccount& account, Time now) {
  if (account.opened_at.load() == Time{}) return;
  if (account.use == wire::Use::kRecovering) recovering_at = now;
  const std::optional<Mark> mark = read_mark(account.saved, now);
  const std::string its_name(wire::CheckpointName(account.name).text());
  const bool is_news = mark && (!saved || saved->noted_at < mark->noted_at);
  if (account.steps >= steps && (is_news || its_name == name)) {
    if (std::exchange(steps, account.steps) != steps) stepped_at = now;
    step = account.step;
  }
  if (!restored && (restored = read_mark(account.restored, now))) restored_name = its_name;
  if (!is_news) return;
  const Time before = saved ? saved->noted_at : since;
  const Time began = since;
  saved = mark;
  if (mark->step < 0) since = mark->taken_at;
  const std::string last = std::exchange(name, its_name);
  // A task may have begun and saved between two looks, and then after the last save that was seen.
  if (name != last && name.find('/') != name.npos) since = std::max(since, before);
  if (name == last || last.empty() || last.ends_with('/')) return;
  last_task = last;
  last_task_took = since - began;
}

Json Standing::describe_unsaved(Time now) const {
  const double since_start = rounded_seconds(now - since);
  if (!saved) return {{"seconds", since_start}, {"since_start", since_start}};
  Json unsaved{{"seconds", rounded_seconds(now - saved->taken_at)},
               {"since_start", since_start},
               {"step", saved->step},
               {"steps", steps_between(saved->step, step)},
               {"name", name}};
  if (last_task_took > 0s)
    unsaved["last_task"] = {{"name", last_task}, {"seconds", rounded_seconds(last_task_took)}};
  return unsaved;
}

void RestartCosts::started(const Directory& directory, WorldId world, Json whose, Time now) {
  const std::uint32_t member = protocol::AttemptId::of(directory.world(world)).member;
  Attempt& attempt = running_[world] = {.member = member, .started = now};
  const auto last = past_.extract(member);
  if (!last) return;
  attempt.last = last.mapped();
  const std::set<MachineId> machines = machines_of(directory, world);
  const std::set<MachineId> before = machines_of(directory, attempt.last->world);
  const auto both = std::ranges::find_if(machines, [&](auto id) { return before.contains(id); });
  if (*(both != machines.end() ? both : machines.begin()) != self_) return;
  whose.update(
      {{"machine", self_}, {"size", directory.world(world).end - directory.world(world).first}});
  attempt.event = std::move(whose);
}

void RestartCosts::ended(const Directory& directory, WorldId world,
                         const std::optional<Standing>& standing, Time now) {
  auto attempt = running_.extract(world);
  if (!attempt) return;
  if (attempt.mapped().event)
    tell(attempt.mapped(), standing.value_or(Standing{.since = now}), now);
  Time halted = now;
  for (const MachineId machine : machines_of(directory, world)) {
    if (const auto found = silent_since_.find(machine); found != silent_since_.end())
      halted = std::min(halted, found->second);
  }
  const Time started = attempt.mapped().started;
  past_[attempt.mapped().member] = {world, started, std::max(halted, started), now, standing};
}

void RestartCosts::machine_changed(MachineId machine, protocol::MachineState state, Time now) {
  if (state == protocol::MachineState::kLive) silent_since_.erase(machine);
  // A majority may expel a machine that this one was just about to find unreachable.
  if (state == protocol::MachineState::kUnreachable || state == protocol::MachineState::kExpelled)
    silent_since_.try_emplace(machine, now - timing::kSilenceLimit);
}

void RestartCosts::look_at(WorldId world, const Standing& standing, Time now) {
  const auto found = running_.find(world);
  if (found == running_.end() || !found->second.event) return;
  Attempt& attempt = found->second;
  const bool knows_all =
      standing.restored && (attempt.last.value().standing ||
                            standing.stepped_at - standing.restored->noted_at >= kUntilPaceShows);
  const Time quiet_for = now - std::max(attempt.started, standing.recovering_at);
  if (knows_all || quiet_for >= kLongestUntilRestore) tell(attempt, standing, now);
}

std::optional<Time> RestartCosts::predecessor_ended(WorldId world) const {
  const auto found = running_.find(world);
  if (found == running_.end() || !found->second.last) return {};
  return found->second.last->ended;
}

void RestartCosts::tell(Attempt& attempt, const Standing& standing, Time now) {
  Json& event = events_.emplace_back(std::exchange(attempt.event, {}).value());
  const Past& last = attempt.last.value();
  const std::optional<Standing::Mark>& restored = standing.restored;
  const bool has_save = restored && restored->step >= 0;
  const std::optional<Standing::Mark> own = last.standing ? last.standing->saved : std::nullopt;
  // The work that is done again began with the save, or else with the task or the attempt. The new
  // attempt may have another task, or a save that was safe before the ranks here had heard so.
  const bool goes_by_own =
      own && (!restored || own->step == restored->step ||
              last.standing->name != standing.restored_name || last.standing->name.ends_with('/'));
  const Time from = std::max(goes_by_own ? own->taken_at
                             : has_save  ? restored->taken_at
                                         : last.started,
                             last.standing ? last.standing->since : last.started);
  Time halted = last.halted;
  if (event.value("cause", "") == "stalled" && last.standing && last.standing->steps > 0)
    halted = std::min(halted, last.standing->stepped_at);
  const Time lost = std::max(halted - from, 0ns);
  const Time resumed = restored ? restored->noted_at : standing.since;
  event["time"] =
      rounded_seconds(std::chrono::system_clock::now().time_since_epoch() - (now - resumed));
  event["seconds"] = rounded_seconds(resumed - halted);
  if (halted < last.ended) event["silent_for"] = rounded_seconds(last.ended - halted);
  event["seconds_lost"] = rounded_seconds(lost);
  if (!restored) return;
  event["step"] = restored->step;
  if (last.standing) {
    event["steps_lost"] = steps_between((goes_by_own ? own : restored)->step, last.standing->step);
  } else if (!has_save) {
    event["at_most"] = true;  // it may have finished any number of tasks
  } else if (now > restored->noted_at) {
    const double pace = static_cast<double>(standing.steps) / to_seconds(now - restored->noted_at);
    event.update({{"steps_lost", std::llround(pace * to_seconds(lost))}, {"estimated", true}});
  }
}

}  // namespace tidelock::launch
