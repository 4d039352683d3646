// How ranks wait for the end of a world that moves or stops, so that they compute nothing in vain.
// These return if it stays after all, or if other ranks may need them to get to their last saves.
#pragma once

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::state {

// Collective, after a meeting or a save.
void stand_still_together(Comm& comm);
// Before a task is taken. `has_offered` says whether this rank ever has.
void stand_still_between_tasks(bool has_offered);

}  // namespace tidelock::mpi::state
