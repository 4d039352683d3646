// Checkpoints share their names with mirrored windows, and so with queues.
#pragma once

#include "mpi/checkpoint/checkpoint_call.hpp"

namespace tidelock::mpi::checkpoint {

// Whether the job has a mirrored window of that name.
bool is_window(const Name& name);
// If the name has the form of a task's: no queue up to this number has that task any more.
std::uint64_t last_dropped_owner(const Name& name);

// Drops the checkpoints of a queue's tasks, if the name is a queue's. If this job has opened that,
// it also closes it, and returns its window's number. The layer of queues sets it.
inline Rank (*clear_queue)(const std::string& name) = nullptr;

// This rank saves or restores a checkpoint of that name.
void note_use(const Name& name);

// These two act on whatever has the name. A member of an ensemble can have a checkpoint with the
// name of the ensemble's window. It then syncs both, and drops only its own.
void drop(const Name& name);
void sync(const Name& name);

}  // namespace tidelock::mpi::checkpoint
