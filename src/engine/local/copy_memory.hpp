// Memory for the copies of checkpoints.
#pragma once

#include "protocol/checkpoint/host.hpp"

namespace tidelock::engine {

// In the machine, and in the job's control groups.
bool has_room_for(std::int64_t bytes);
// Whether allocate_for_copies() could now give that much.
bool has_room_for_copies(std::size_t bytes);
// The same, whatever the limits on this process are.
bool has_room_beside_others(std::size_t bytes);

// Null if the machine, or the job's control group, is short. The kernel would grant it all the
// same, and then kill a rank. Any thread may call this.
protocol::checkpoint::Block allocate_for_copies(std::size_t bytes);

}  // namespace tidelock::engine
