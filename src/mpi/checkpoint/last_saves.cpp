#include "mpi/checkpoint/last_saves.hpp"

#include "mpi/port/port.hpp"
#include "mpi/port/sigterm.hpp"
#include "mpi/port/srun_task.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

// The group that last saved each name, if this rank is among them and is a task of srun.
auto& savers = *new std::map<Name, GroupPtr>;

bool is_first_survivor(const Group& group) {
  int first = 0;
  while (group.job_rank(first) != port::my_rank() && port::failed(group.job_rank(first))) ++first;
  return group.job_rank(first) == port::my_rank();
}

}  // namespace

void note_saver(const Name& name, const GroupPtr& group) {
  if (!port::is_srun_task()) return;
  savers[name] = group;
  port::stay_after_sigterm();
}

std::optional<Error> sync_last_saves() {
  await_results_of_saves(std::nullopt);
  std::map<Name, CheckpointCall> calls;
  for (const auto& [name, group] : std::exchange(savers, {})) {
    if (!is_first_survivor(*group)) continue;
    calls.try_emplace(
        name, wire::CheckpointCall{.call = fresh_contexts(1), .task = Task::kSync, .name = name});
  }
  std::optional<Error> error;
  for (auto& each : calls) {
    std::optional<Error> cut_off;  // the majority sees to the save
    Outcome outcome = Outcome::kDone;
    attempt(cut_off, [&] { outcome = each.second.await(nullptr).outcome; });
    if (outcome == Outcome::kNoSpace || outcome == Outcome::kFileError)
      attempt(error, [&] { check(outcome, each.first); });
  }
  return error;
}

}  // namespace tidelock::mpi::checkpoint
