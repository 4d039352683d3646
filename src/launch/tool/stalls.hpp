// Follows the waits of a job's ranks, one to the next, to those that hold the others up. No I/O.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

// Takes the "rank_states" and "locks" of a status, and gives its "stalls". Each has the `ranks`
// that wait, directly or not, for the same others; their `activities`; the longest wait in
// `seconds`; and `held_up_by`, which is empty if they wait only for each other.
Json find_stalls(const Json& rank_states, const Json& locks);
// Splits the "rank_states" into those of each member of an ensemble. Any other job is one part.
std::vector<Json> split_by_member(const Json& rank_states);
// Takes one of the "rank_states". Those in MPI_Finalize wait for all such ranks.
bool is_unfinished(const Json& rank);
double longest_wait_in_finalize(const Json& rank_states);

}  // namespace tidelock::launch
