#include "launch/machine/later_ranks.hpp"

#include "base/attempt_id.hpp"
#include "launch/machine/rank_output.hpp"
#include "wire/new_ranks.hpp"

namespace tidelock::launch {
namespace {

struct Numbered {
  Program program;
  std::size_t number = 0;  // its MPI_APPNUM
};

// The command of a rank that was not started like another.
Numbered command_of(const WorldEntry& world, Rank rank) {
  const WorldOrder& order = *world.order;
  Rank index = rank - world.first;
  for (const RankRun& run : order.like) index -= run.count;
  Bytes rest = order.commands;
  for (std::size_t number = 0;; ++number) {
    const wire::Command command = wire::take_command(rest).value();
    if (index < command.ranks) {
      return {{command.arguments, command.ranks, command.environment, command.directory}, number};
    }
    index -= command.ranks;
  }
}

// A rank of a team is started like that of the team's first attempt.
Rank original_of(const Plan& plan, const Directory& directory, Rank rank) {
  if (!plan.has_teams()) return directory.original_of(rank);
  const WorldEntry& world = directory.world(directory.world_of(rank));
  return AttemptId::of(world).member * plan.teams.size + (rank - world.first);
}

// A command has the environment of the rank that gave it, back to one of the first world.
Numbered program_of(const Plan& plan, const Directory& directory, Rank rank) {
  std::optional<Numbered> own;
  for (;;) {
    rank = original_of(plan, directory, rank);
    const WorldEntry& world = directory.world(directory.world_of(rank));
    const Numbered its = world.order != nullptr ? command_of(world, rank)
                                                : Numbered{plan.programs[plan.program_of(rank)],
                                                           plan.program_of(rank)};
    if (own) {
      Strings& settings = own->program.environment;
      settings.insert(settings.begin(), its.program.environment.begin(),
                      its.program.environment.end());
    } else {
      own = its;
    }
    if (world.order == nullptr) return *own;
    rank = world.order->asker;
  }
}

}  // namespace

std::function<RankSpec()> specify_later_rank(std::shared_ptr<const LaterRanks> machine,
                                             const Directory& directory, Rank rank) {
  Numbered its = program_of(machine->plan, directory, rank);
  const Rank original = original_of(machine->plan, directory, rank);
  return [machine = std::move(machine), its = std::move(its), rank,
          place = directory.place_of(rank), original] {
    const Plan& plan = machine->plan;
    RankSpec spec = specify_rank(plan, machine->binding, original, place,
                                 find_executable(plan, place.machine, its.program, its.number));
    spec.rank = rank;
    open_output(spec, plan.output, plan.hosts[place.machine].name,
                [&](RankPipe pipe) { send_pipe(machine->pipes, std::move(pipe)); });
    return spec;
  };
}

}  // namespace tidelock::launch
