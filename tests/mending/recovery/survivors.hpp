// What all ranks do together: at the start, and before and after a round.
#pragma once

#include <functional>

#include "world.hpp"

namespace ensemble {

// The class of an error that a fault caused, or MPI_SUCCESS. Any other error ends the job.
int checked(int error);
// For a rank whose machine was expelled or cut off. The others finish without it.
[[noreturn]] void leave_job();

// Whether a collective call succeeded. A side that has no majority leaves the job.
bool succeeded(int error);

enum class State { kLive, kPaused, kUnreachable, kFailed };
State state_of(MPI_Comm comm, int index);
State state_of_regular(int rank);
enum class Health { kGood, kSlow, kDraining };
Health health_of(MPI_Comm comm, int index);

MPI_Comm survivors();  // the regulars that were left at the last call of `together`
void set_survivors(MPI_Comm comm);
bool is_first_survivor();
// Collective, and the same on all survivors. False if a member has failed.
bool all_agree(MPI_Comm comm, bool agrees);
// Collective, and waits out a silent machine. Repeats `attempt`, without those who died, until it
// has succeeded on every rank.
void together(const std::function<bool()>& attempt);

void leave_if_cut_off_from(MPI_Comm comm, int index);

}  // namespace ensemble
