#include "mpi/checkpoint/task_names.hpp"

#include <set>

#include "mpi/core/error.hpp"
#include "mpi/port/worlds.hpp"
#include "protocol/queue/checkpoint_names.hpp"

namespace tidelock::mpi::checkpoint {
namespace {

auto& queues = *new std::set<std::string, std::less<>>;

}  // namespace

void note_queue(std::string_view queue) {
  if (!port::is_in_ensemble()) return;
  if (queue.starts_with('#'))
    throw Error(MPI_ERR_ARG, "in an ensemble, the name of a queue may not start with '#'");
  if (!queues.contains(queue)) queues.emplace(queue);
}

bool is_of_all_members(const wire::CheckpointName& name) {
  if (queues.empty()) return false;
  const auto owner = protocol::queue::owner_of(name.text());
  return owner && queues.contains(owner->queue);
}

wire::CheckpointCall for_task(wire::CheckpointCall call) {
  const auto owner = protocol::queue::owner_of(call.name.text());
  if (!owner || !port::is_in_ensemble()) return call;
  queues.emplace(owner->queue);
  call.claim.is_of_all_members = 1;
  return call;
}

wire::CheckpointCall for_known_owner(const wire::CheckpointCall& call) {
  return is_of_all_members(call.name) ? for_task(call) : call;
}

}  // namespace tidelock::mpi::checkpoint
