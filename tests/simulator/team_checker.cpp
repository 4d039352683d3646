#include "simulator/team_checker.hpp"

#include "protocol/ensemble/history.hpp"
#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using protocol::AttemptCause;
using Ending = WorldScript::Ending;

// Teams are killed for as long as there are faults, so that restarts meet those.
TeamStory& TeamChecker::story(AttemptId id) {
  const auto [place, is_new] = stories_.try_emplace(id);
  TeamStory& its = place->second;
  if (!is_new) return its;
  Random& random = simulation_.random;
  const EnsembleScript& script = *simulation_.plan.ensemble;
  its.script = {.lasts = random.between(0s, script.longest),
                .tolerant = random.chance(0.2),
                .meets_errors = random.chance(0.6)};
  its.progresses = random.chance(0.8);
  if (random.chance(simulation_.scheduler.now() < script.kills_until ? script.kill_rate : 0.2)) {
    its.script.ending = Ending::kKill;
  } else if (script.kill_rate < 1 && random.chance(0.05)) {
    its.script.ending = random.pick({Ending::kExitCode, Ending::kAbort});
  }
  return its;
}

void TeamChecker::started(const Node& node, WorldId world) {
  const WorldEntry& entry = node.directory().world(world);
  const AttemptId id = AttemptId::of(entry);
  std::vector<Place> places;
  std::string text = fmt::format("team {}/{} starts on", id.member, id.number);
  for (Rank rank = entry.first; rank < entry.end; ++rank) {
    places.push_back(node.directory().place_of(rank));
    text += fmt::format(" {}.{}", places.back().machine, number_of(places.back().slot));
  }
  if (!simulation_.later.check_agreed(node, text)) return;
  TeamStory& its = story(id);
  its = {its.script, its.progresses, false, entry.first, places, simulation_.scheduler.now()};
  if (id.number > 1) check_restart(story({id.member, id.number - 1}), its);
}

void TeamChecker::check_restart(const TeamStory& last, const TeamStory& next) {
  require(!last.is_done, "a team starts again after it was done");
  for (Rank rank = last.first; const Place place : last.places) {
    const Node& home = simulation_.nodes[place.machine];
    require(simulation_.later.is_out(home) || simulation_.later.rank(home, rank).is_reaped(),
            "a team starts again while rank {} runs", rank);
    ++rank;
  }
  const auto has_begun = [this](const Fault& fault) {
    return fault.at <= simulation_.scheduler.now();
  };
  const auto drains = [this](const Node& each) {
    return simulation_.arrivals.is_draining(each.id);
  };
  if (std::ranges::any_of(simulation_.plan.faults, has_begun) ||
      std::ranges::any_of(simulation_.nodes, drains))
    return simulation_.statistics.count("restarts after faults");
  require(next.places == last.places, "a team has left its slots for no reason");
  simulation_.statistics.note("team started again after, s",
                              seconds(next.started_at - last.ended_at));
}

void TeamChecker::ended(const Node& node, WorldId world, const protocol::AttemptResult& result) {
  const AttemptId id = AttemptId::of(node.directory().world(world));
  const std::string_view cause = name_of(protocol::ensemble::ending_for(result.cause));
  if (!simulation_.later.check_agreed(node, fmt::format("team {}/{} ends with {}: {}", id.member,
                                                        id.number, cause, result.reason)))
    return;
  simulation_.statistics.count(fmt::format("teams that ended with {}", cause));
  TeamStory& its = story(id);
  its.ended_at = simulation_.scheduler.now();
  its.is_done = result.cause == AttemptCause::kNone;
  require(!result.progressed || its.progresses || simulation_.plan.saves != Plan::Saves::kNone,
          "a team passes for having got further");
  require(
      result.progressed || !its.progresses || its.is_done || result.cause == AttemptCause::kMachine,
      "a team's progress was lost");
  check_cause(id.member, its, result.cause);
}

void TeamChecker::check_kills(const Node& node, WorldId world, std::uint32_t kills) {
  const AttemptId id = AttemptId::of(node.directory().world(world));
  const std::uint32_t agreed = kills_.try_emplace({id, story(id).ended_at}, kills).first->second;
  require(kills == agreed || (kills < agreed && simulation_.later.is_catching_up(node)),
          "m{} counts {} kills of team {}, and others {}", node.id, kills, id.member, agreed);
  Statistics& statistics = simulation_.statistics;
  statistics.note("worlds kept", static_cast<double>(node.directory().kept_worlds().size()));
  statistics.note("amendments kept", static_cast<double>(node.membership().amendments_kept()));
}

// No fault of a machine may be charged to the program, which would end the job.
void TeamChecker::check_cause(std::uint32_t team, const TeamStory& story, AttemptCause cause) {
  const Ending ending = story.script.ending;
  const AttemptCause fated = ending == Ending::kFinalize ? AttemptCause::kNone
                             : ending == Ending::kKill   ? AttemptCause::kKilled
                                                         : AttemptCause::kProgram;
  require(cause > AttemptCause::kKilled || cause == fated,
          "a team ended with cause {} and not with {}", static_cast<int>(cause),
          static_cast<int>(fated));
  const bool may_pause = simulation_.plan.mirrors != Plan::Saves::kNone;
  require(
      cause != AttemptCause::kStalled || may_pause || !simulation_.later.is_calm(story.started_at),
      "a team passes for having met a silence");
  const auto is_lost = [this](Place place) {
    return simulation_.later.is_out(simulation_.nodes[place.machine]);
  };
  // A failure may be due to a forerunner that runs on.
  const auto may_have_held_it_up = [&](const auto& each) {
    const auto& [id, earlier] = each;
    const Time limit = simulation_.plan.job.expel_after + timing::kBound;
    return id.member == team && story.started_at - earlier.ended_at < limit &&
           std::ranges::any_of(earlier.places, [this](Place place) {
             return simulation_.membership.expelled()[place.machine];
           });
  };
  require(cause != AttemptCause::kMachine || std::ranges::any_of(story.places, is_lost) ||
              (fated != AttemptCause::kNone && std::ranges::any_of(stories_, may_have_held_it_up)),
          "a team passes for having lost a machine");
  for (Rank rank = story.first; const Place place : story.places) {
    require(!story.is_done ||
                simulation_.later.rank(simulation_.nodes[place.machine], rank).has_left_finalize(),
            "a team is done, and rank {} has not finalized", rank);
    ++rank;
  }
}

bool TeamChecker::are_all_done() const {
  return std::ranges::count_if(stories_, [](const auto& each) { return each.second.is_done; }) ==
         simulation_.plan.job.teams.count;
}

}  // namespace tidelock::simulator
