#include "mpi/checkpoint/claims.hpp"

#include <set>

#include "mpi/collective/collective.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/teams.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

auto& seen = *new std::map<Name, std::uint64_t>;
// The tasks that this rank holds, the latest last, with the names that it has restored for each.
auto& tasks = *new std::vector<std::pair<std::string, std::set<Name>>>;

// Zero if there is none.
std::uint64_t task_of(const Name& name) {
  const auto task =
      std::ranges::find_if(tasks, [&](auto& each) { return each.second.contains(name); });
  return task != tasks.end() ? std::hash<std::string>()(task->first) : 0;
}

bool may_be_contested(const Name& name) {
  return port::team_count() > 1 && (is_name_of_task == nullptr || !is_name_of_task(name.text()));
}

// What one rank knows of the name, or all of them.
struct Knowledge {
  std::uint64_t edition = 0;
  std::uint64_t task = 0;
  bool needs_claim = false;
};

Knowledge combine(const Knowledge& lower, const Knowledge& higher) {
  return {std::max(lower.edition, higher.edition), std::max(lower.task, higher.task),
          lower.needs_claim && higher.needs_claim};
}

// This machine judges whether a team has ended, since the registrar's may hear of it later.
wire::CheckpointResult ask(const Name& name, wire::CheckpointClaim claim) {
  for (;;) {
    const auto result = run_alone({.task = Task::kClaim, .name = name, .claim = claim});
    if (result.outcome != Outcome::kClaimed ||
        port::team_state(result.facts.rival).stage != wire::TeamState::Stage::kDone)
      return result;
    claim.ended_team = result.facts.rival;
  }
}

}  // namespace

void note_task(std::string_view task) { tasks.emplace_back(task, std::set<Name>{}); }

void note_restore(const Name& name) {
  if (tasks.empty() || task_of(name) != 0 || is_name_of_task(name.text())) return;
  tasks.back().second.insert(name);
}

std::vector<Name> names_of_task(std::string_view task) {
  std::vector all{Name::of(task)};
  for (const auto& [its, names] : tasks) {
    if (its == task) all.insert(all.end(), names.begin(), names.end());
  }
  return all;
}

void forget_task(std::string_view task) {
  std::erase_if(tasks, [&](const auto& each) { return each.first == task; });
}

void note_seen(const Name& name, std::uint64_t edition) {
  if (may_be_contested(name)) seen[name] = edition;
}

void claim(Comm& comm, const Name& name, bool is_offer) {
  if (port::team_count() < 2) return;
  const auto own = seen.find(name);
  const Knowledge all = collective::allreduce_value(
      comm, Knowledge{own != seen.end() ? own->second : 0, task_of(name), may_be_contested(name)},
      combine);
  if (!all.needs_claim) return;
  const std::uint32_t team = port::attempt_of(port::my_rank()).member;
  wire::CheckpointResult result;
  std::optional<Error> error;
  if (comm.rank() == 0) {
    attempt(error, [&] {
      result =
          ask(name, {.team = team, .is_offer = is_offer, .task = all.task, .seen = all.edition});
    });
  }
  result = collective::bcast_value(comm, result, 0);
  if (error) throw *std::move(error);
  if (result.outcome != Outcome::kClaimed) return check(result.outcome, name);
  throw Error(MPI_ERR_ARG,
              "team {} may not {} '{}', which team {} {}; put the team's number in the name", team,
              is_offer ? "offer" : "save", name.text(), result.facts.rival,
              result.facts.rival_offers != 0 ? "is offering" : "has saved and may yet restore");
}

}  // namespace tidelock::mpi::checkpoint
