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
// Before each save that the program asks for. True if the job is stopping, that name has been saved
// since, and the rank owes no other save. Further ones would only keep the folder from catching up.
bool has_saved_enough(const wire::CheckpointName& name);
void note_saved(const wire::CheckpointName& name);  // after such a save
// Returns once the job is not stopping after all.
void stand_by();

}  // namespace tidelock::mpi::state
