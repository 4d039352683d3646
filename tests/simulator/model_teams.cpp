#include "simulator/model_teams.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::AttemptCause;

ModelTeams::ModelTeams(Simulation& simulation, Node& node)
    : simulation_(simulation),
      node_(node),
      real_(simulation.plan.job.teams, *this),
      kills_(simulation.plan.job.teams.count) {}

protocol::ensemble::Date ModelTeams::date() const { return simulation_.scheduler.now() / 1ms; }

const WorldScript& ModelTeams::script_of(WorldId world) {
  return simulation_.teams.story(AttemptId::of(node_.directory().world(world))).script;
}

void ModelTeams::start_ranks(WorldId world) {
  const WorldEntry& entry = node_.directory().world(world);
  for (const Rank rank : node_.directory().ranks_of(world, node_.id)) {
    LaterRank& its = simulation_.later.rank(node_, rank);
    simulation_.scheduler.after(0s, [&its] {
      if (its.is_alive()) its.start();
    });
    if (rank == entry.first && simulation_.teams.story(AttemptId::of(entry)).progresses)
      node_.machine().note_progress(rank);
  }
}

void ModelTeams::run_step(WorldId world, protocol::AttemptStep step) {
  require(step == protocol::AttemptStep::kCollect, "a team has a command");
  simulation_.scheduler.after(simulation_.random.between(0s, 250ms), [=, this] {
    node_.run([=, this] { node_.machine().step_ended(world, {}); });
  });
}

void ModelTeams::warn_attempt(WorldId /*world*/, AttemptCause /*cause*/) {
  require(false, "a team is warned for no reason");
}

void ModelTeams::team_started(WorldId world) { simulation_.teams.started(node_, world); }

// The count is kept here as the manual gives it.
void ModelTeams::team_ended(WorldId world, const protocol::AttemptResult& result) {
  simulation_.teams.ended(node_, world, result);
  last_end_ = simulation_.scheduler.now();
  std::uint32_t& kills = kills_[AttemptId::of(node_.directory().world(world)).member];
  if (result.progressed || result.cause == AttemptCause::kMachine) kills = 0;
  if (result.cause == AttemptCause::kKilled || result.cause == AttemptCause::kStalled) ++kills;
  simulation_.teams.check_kills(node_, world, kills);
  must_fail_ |=
      result.cause == AttemptCause::kProgram || kills > simulation_.plan.job.teams.max_restarts;
  require(real_.failure().has_value() == must_fail_, "m{} judges a team's restarts wrongly",
          node_.id);
  simulation_.attempts.may_be_ending |= must_fail_ || real_.tally().running == 0;
}

void ModelTeams::team_waits(std::uint32_t /*team*/) {
  simulation_.statistics.count("teams found waiting");
}

void ModelTeams::job_ended(const protocol::Verdict& verdict) const {
  simulation_.scheduler.trace("m{} exits with {}: {}", node_.id, verdict.status, verdict.reason);
  if (node_.state_of(node_.id) == protocol::MachineState::kRetired) return;
  if (verdict.status == 0) {
    require(simulation_.teams.are_all_done(), "m{} succeeds before all teams have", node_.id);
    return simulation_.statistics.count("machines that saw every team done");
  }
  if (node_.membership().is_out() || simulation_.membership.any_cut_off())
    return simulation_.statistics.count("machines that left their teams");
  if (verdict.reason.starts_with("no team could run")) {
    require(simulation_.scheduler.now() - last_end_ >= timing::kTeamWait - 60s &&
                real_.tally().running == 0 && verdict.status == protocol::kUnfinishedStatus,
            "m{} gives up waiting too soon", node_.id);
    return simulation_.statistics.count("machines that gave up waiting");
  }
  require(verdict.reason.starts_with("team "), "m{} fails for no reason: {}", node_.id,
          verdict.reason);
  simulation_.statistics.count("machines that saw a team fail");
}

}  // namespace tidelock::simulator
