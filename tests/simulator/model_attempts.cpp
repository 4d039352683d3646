#include "simulator/model_attempts.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::AttemptCause;
using protocol::AttemptStep;

ModelAttempts::ModelAttempts(Simulation& simulation, Node& node)
    : simulation_(simulation),
      node_(node),
      recorder_(simulation, node),
      real_(first_history(*simulation.plan.ensemble), false, recorder_) {}

bool ModelAttempts::has_check() const { return simulation_.plan.ensemble->has_check; }

AttemptStory& ModelAttempts::story_of(WorldId world) {
  return simulation_.attempts.story(protocol::AttemptId::of(node_.directory().world(world)));
}

void ModelAttempts::begin_attempt(WorldId world) {
  for (const Rank rank : node_.directory().ranks_of(world, node_.id)) {
    const WorldId last = std::exchange(last_in_slot_[node_.directory().slot_of(rank)], world);
    require(!running_.contains(last), "two attempts share a slot of m{}", node_.id);
  }
  Running& running = running_[world];
  const AttemptStory& story = story_of(world);
  if (!story.times_out) return;
  running.out_of_time_at =
      simulation_.scheduler.now() + simulation_.random.between(0s, story.script.lasts + 200ms);
}

void ModelAttempts::note_drains() {
  for (MachineId id = 0; id < node_.directory().machines(); ++id) {
    if (node_.machine().health(id).draining) simulation_.attempts.once_closed.insert(id);
  }
}

void ModelAttempts::tick() {
  note_drains();
  protocol::Machine& machine = node_.machine();
  for (const auto& [world, running] : running_) {
    if (machine.health(node_.id).draining) machine.stop_attempt(world, AttemptCause::kDrained, "");
    if (simulation_.scheduler.now() >= running.out_of_time_at)
      machine.stop_attempt(world, AttemptCause::kStalled, "");
  }
}

void ModelAttempts::run_step(WorldId world, AttemptStep step) {
  AttemptStory& story = story_of(world);
  require(step != AttemptStep::kPrepare || !std::exchange(story.prepare_began, true),
          "an attempt is prepared twice");
  require(step != AttemptStep::kCheck || story.collected == story.machines,
          "an attempt is checked before its output is whole");
  Random& random = simulation_.random;
  const auto end = [=, this, &story] {
    const bool fails = story.failing_step == step || running_.at(world).is_killed;
    story.prepared |= !fails && step == AttemptStep::kPrepare;
    story.checked |= !fails && step == AttemptStep::kCheck;
    if (!fails && step == AttemptStep::kCollect) story.collected.insert(node_.id);
    node_.machine().step_ended(world, {fails ? 1 : 0});
  };
  simulation_.scheduler.after(random.between(0s, random.pick<Time>({1ms, 1ms, 200ms})),
                              [=, this] { node_.run(end); });
}

void ModelAttempts::start_ranks(WorldId world) {
  for (const Rank rank : node_.directory().ranks_of(world, node_.id)) {
    LaterRank& its = simulation_.later.rank(node_, rank);
    simulation_.scheduler.after(0s, [=, this, &its] {
      if (!its.is_alive()) return;
      require(story_of(world).prepared, "rank {} starts before its attempt is prepared", rank);
      its.start();
    });
  }
}

// The ranks save and exit with 0, which must not pass for the member's end.
void ModelAttempts::warn_attempt(WorldId world, AttemptCause /*cause*/) {
  for (const Rank rank : node_.directory().ranks_of(world, node_.id)) {
    LaterRank& its = simulation_.later.rank(node_, rank);
    story_of(world).cut_short |= its.is_alive();
    its.hurry();
  }
}

void ModelAttempts::started(const protocol::AttemptStart& start) {
  simulation_.attempts.started(node_, start);
  real_.started(start);
  recorder_.moves.started(start);
}

void ModelAttempts::ended(protocol::AttemptId id, const protocol::AttemptResult& result) {
  note_drains();
  simulation_.attempts.ended(node_, id, result);
  real_.ended(id, result);
  recorder_.moves.ended(id.member, real_.history().members[id.member], result);
}

void ModelAttempts::set_leading(bool leading) {
  if (leading && node_.id != 0) simulation_.statistics.count("leads taken over");
  real_.set_leading(leading);
}

std::vector<protocol::AttemptStart> ModelAttempts::next(const Offers& offers) {
  std::vector<protocol::AttemptStart> starts = real_.next(offers);
  recorder_.check_starts(real_.history(), offers, starts);
  return starts;
}

auto ModelAttempts::ending(const Offers& offers) -> std::optional<Ending> {
  std::optional<Ending> found = real_.ending(offers);
  if (found) recorder_.check_status(found->status, offers);
  simulation_.attempts.may_be_ending |= found.has_value();
  return found;
}

void ModelAttempts::job_ended(const protocol::Verdict& verdict) const {
  simulation_.scheduler.trace("m{} exits with {}: {}", node_.id, verdict.status, verdict.reason);
  if (node_.state_of(node_.id) == protocol::MachineState::kRetired)
    return require(running_.empty(), "m{} has retired with an attempt", node_.id);
  if (node_.membership().is_out() && !simulation_.attempts.may_be_ending) {
    for (const auto& [world, running] : running_)
      require(running.is_killed, "m{} is out, and has let an attempt run on", node_.id);
    require(verdict.status != 0, "m{} is out, and succeeds", node_.id);
    return simulation_.statistics.count("machines that left an ensemble");
  }
  require(simulation_.attempts.may_be_ending, "m{} ended the run for no reason", node_.id);
  if (real_.tally().left() == 0) simulation_.statistics.count("machines that saw every member end");
}

}  // namespace tidelock::simulator
