// What all ranks do together: at the start, and before and after a round.
#pragma once

#include <functional>

#include "world.hpp"

namespace ensemble {

// The class of an error that a fault caused, or MPI_SUCCESS. Any other error ends the job.
int checked(int error);
// For a rank whose machine was expelled or cut off. The others finish without it.
[[noreturn]] void leave_job();

enum class State { kLive, kPaused, kUnreachable, kFailed };
State state_of(int rank);

MPI_Comm survivors();  // as of the last call below
// Collective, and waits out a silent machine. Repeats `attempt`, without those who died, until it
// has succeeded on every rank.
void together(const std::function<bool()>& attempt);

}  // namespace ensemble
