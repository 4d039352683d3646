#include "simulator/attempt_checker.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::AttemptCause;
using protocol::AttemptId;
using protocol::AttemptStep;
using Ending = WorldScript::Ending;

AttemptCause AttemptStory::fated_cause() const {
  if (failing_step == AttemptStep::kPrepare) return AttemptCause::kPrepare;
  if (script.ending == Ending::kKill) return AttemptCause::kKilled;
  if (script.ending != Ending::kFinalize || failing_step == AttemptStep::kCollect)
    return AttemptCause::kProgram;
  return failing_step ? AttemptCause::kCheck : AttemptCause::kNone;
}

AttemptStory& AttemptChecker::story(AttemptId id) {
  const auto [place, is_new] = stories_.try_emplace(id);
  AttemptStory& its = place->second;
  if (!is_new) return its;
  Random& random = simulation_.random;
  const EnsembleScript& ensemble = *simulation_.plan.ensemble;
  its.script = {.lasts = random.between(0s, ensemble.longest), .tolerant = random.chance(0.2)};
  if (random.chance(0.2)) {
    its.script.ending = random.pick({Ending::kExitCode, Ending::kAbort, Ending::kKill});
  } else if (random.chance(0.1)) {
    its.failing_step = random.pick(
        {AttemptStep::kPrepare, ensemble.has_check ? AttemptStep::kCheck : AttemptStep::kCollect});
  }
  its.times_out = random.chance(0.15);
  return its;
}

// A start may be lost with all who knew of it, and then be decided anew.
void AttemptChecker::started(const Node& node, const protocol::AttemptStart& start) {
  std::set<MachineId> machines;
  for (const SlotRun& run : start.slots) machines.insert(run.machine);
  const std::string text = fmt::format("attempt {}/{} starts on {}", start.id.member,
                                       start.id.number, fmt::join(machines, " "));
  if (simulation_.later.check_agreed(node, text)) {
    AttemptStory& its = story(start.id);
    its = {its.script, its.failing_step, its.times_out, machines};
  }
  if (machines.contains(node.id)) running_on_[node.id].insert(start.id);
  note_silences(node.id);
}

void AttemptChecker::machine_changed(MachineId observer, MachineId machine,
                                     protocol::MachineState state) {
  if (!simulation_.plan.ensemble) return;
  if (is_final(state)) final_at_.try_emplace(machine, simulation_.scheduler.now());
  if (is_parted(state)) once_closed.insert(machine);
  missed_by_[observer].erase(machine);
  if (state != protocol::MachineState::kLive) missed_by_[observer].insert(machine);
  note_silences(observer);
}

void AttemptChecker::note_silences(MachineId observer) {
  for (const AttemptId id : running_on_[observer]) {
    AttemptStory& its = stories_.at(id);
    for (const MachineId missed : missed_by_[observer])
      its.met_silence |= its.machines.contains(missed);
  }
}

void AttemptChecker::ended(const Node& node, AttemptId id, const protocol::AttemptResult& result) {
  constexpr std::array kNames{"done",    "check", "program", "prepare", "killed",
                              "stalled", "slow",  "machine", "drained", "stopped"};
  running_on_[node.id].erase(id);
  const char* name = kNames.at(static_cast<std::size_t>(result.cause));
  if (!simulation_.later.check_agreed(node, fmt::format("attempt {}/{} ends with {}: {}", id.member,
                                                        id.number, name, result.reason)))
    return;
  simulation_.statistics.count(fmt::format("attempts that ended with {}", name));
  require(!result.prepared || story(id).prepared, "an attempt passes for prepared");
  check_cause(story(id), result.cause);
  check_suspect(story(id), result);
}

void AttemptChecker::check_suspect(const AttemptStory& story,
                                   const protocol::AttemptResult& result) const {
  const bool may_be_bad_host =
      result.cause != AttemptCause::kNone && result.cause <= AttemptCause::kStalled;
  if (result.suspect) {
    require(may_be_bad_host && story.machines.contains(*result.suspect),
            "m{} is suspected for no reason", *result.suspect);
    const bool is_commands =
        result.cause == AttemptCause::kPrepare || result.cause == AttemptCause::kCheck;
    return require(!is_commands || result.suspect == *story.machines.begin(),
                   "m{} is suspected for a command that it did not run", *result.suspect);
  }
  // Whichever machine it failed on, these others would have had room.
  const auto leaves_room = [&](MachineId suspect) {
    std::uint32_t slots = 0;
    for (MachineId other = 0; other < simulation_.plan.job.machines.size(); ++other) {
      if (other != suspect && !once_closed.contains(other))
        slots += simulation_.nodes[other].directory().machine(other).slots;
    }
    return slots >= simulation_.plan.ensemble->ranks;
  };
  require(!may_be_bad_host || !std::ranges::all_of(story.machines, leaves_room),
          "a failure names no machine, though others have room");
}

// No fault of a machine may be charged to the model, and no cause be made up.
void AttemptChecker::check_cause(const AttemptStory& story, AttemptCause cause) {
  const auto on_any = [&](const auto& holds) { return std::ranges::any_of(story.machines, holds); };
  if (cause <= AttemptCause::kKilled) {
    require(cause == story.fated_cause(), "an attempt ended with cause {} and not with {}",
            static_cast<int>(cause), static_cast<int>(story.fated_cause()));
  }
  if (cause == AttemptCause::kNone) {
    require(story.collected == story.machines, "a member is done, and its output is not whole");
    require(simulation_.plan.ensemble->has_check ? story.checked : !story.cut_short,
            "a member is done that was cut short, or not checked");
  }
  require(cause != AttemptCause::kStalled || story.times_out, "an attempt passes for stalled");
  const bool would_fail = story.fated_cause() != AttemptCause::kNone || story.times_out;
  const Time hold_limit = simulation_.plan.job.hold_limit;
  const bool silence_costs_locks =
      hold_limit != 0s && hold_limit < simulation_.plan.job.expel_after;
  require(cause != AttemptCause::kMachine ||
              (silence_costs_locks && story.met_silence && would_fail) ||
              on_any([this](MachineId id) { return final_at_.contains(id); }),
          "an attempt passes for having lost a machine");
  if (cause == AttemptCause::kMachine && simulation_.plan.faults.size() == 1 &&
      simulation_.plan.faults[0].is_fatal() && simulation_.plan.faults[0].machines.count() == 1) {
    simulation_.statistics.note(
        "attempt ended after its loss, s",
        seconds(simulation_.scheduler.now() -
                final_at_.at(simulation_.plan.faults[0].machines.find_first())));
  }
}

}  // namespace tidelock::simulator
