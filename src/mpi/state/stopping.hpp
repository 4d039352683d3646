// What a rank does when SIGTERM ends a job that has a checkpoint folder. It goes on until it has
// saved, and the launcher then ends it.
#pragma once

#include "wire/checkpoint.hpp"

namespace tidelock::mpi::state {

// Begins each State and Queue call but an offer that does not meet.
void enlist();
// Between these two, the engine expects this rank to have a state worth saving.
void note_offers();
void note_end_of_task(const wire::CheckpointName& name);
// Before a task is taken. It never returns in a job that is stopping, unless there is more to save.
void stand_by_if_stopping();

}  // namespace tidelock::mpi::state
