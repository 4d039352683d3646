// A member of an ensemble has names of its own for checkpoints. Those of tasks belong to all
// members, as their queues do. Their form does not tell, since a member may well save "restart/0".
#pragma once

#include "wire/checkpoint.hpp"

namespace tidelock::mpi::checkpoint {

// This rank has named that queue in a call.
void note_queue(std::string_view queue);
// Whether this rank is in an ensemble, and knows of a queue with such a task.
bool is_of_all_members(const wire::CheckpointName& name);

// Makes the call one for a task's checkpoint. From now on this rank knows of its queue.
wire::CheckpointCall for_task(wire::CheckpointCall call);
// The same, if is_of_all_members() says so.
wire::CheckpointCall for_known_owner(const wire::CheckpointCall& call);

}  // namespace tidelock::mpi::checkpoint
