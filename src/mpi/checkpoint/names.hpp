// Checkpoints share their names with mirrored windows, and so with queues.
#pragma once

#include "mpi/checkpoint/checkpoint_call.hpp"

namespace tidelock::mpi::checkpoint {

// Throws MPI_ERR_ARG if the job has a mirrored window of that name.
void refuse_name_of_window(const Name& name);

// Drops the checkpoints of a queue's tasks, if the name is a queue's. The layer of queues sets it.
inline void (*clear_queue)(const std::string& name) = nullptr;

// These two act on whatever has the name.
void drop(const Name& name);
void sync(const Name& name);

}  // namespace tidelock::mpi::checkpoint
