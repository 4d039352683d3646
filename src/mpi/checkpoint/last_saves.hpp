// What MPI_Finalize does about the checkpoints that this rank has saved.
#pragma once

#include <optional>

#include "mpi/checkpoint/checkpoint_call.hpp"

namespace tidelock::mpi::checkpoint {

void note_saver(const Name& name, const GroupPtr& group);

// Waits for those in the background. If srun started the rank, it also waits until they are on disk
// or cannot be written. Slurm kills the engine as soon as the node's tasks have gone, and nothing
// holds up a task that calls _exit(). For the same reason, an error that this returns must end the
// rank, or the job might succeed.
std::optional<Error> sync_last_saves();

}  // namespace tidelock::mpi::checkpoint
