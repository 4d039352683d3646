// What this rank knows of the ranks that may hold a queue's tasks, in any world or family.
#pragma once

#include "mpi/core/group.hpp"
#include "protocol/queue/host.hpp"
#include "protocol/queue/taker.hpp"

namespace tidelock::mpi::queue {

// See protocol::queue::Host for these two.
protocol::queue::Standing standing_of(Rank rank);
std::optional<protocol::queue::Word> losses();

// Enough for the ranks with which the job starts.
std::int64_t first_seats();
protocol::queue::Taker taker_of(const std::vector<Rank>& ranks);
// For MPI_Finalize, if another rank may yet write this one's seat. Without teams, nothing else
// would ever show that it has gone.
void announce_leaving();
// An earlier attempt of its team may have left a task in this rank's seat.
bool has_forerunner();

}  // namespace tidelock::mpi::queue
