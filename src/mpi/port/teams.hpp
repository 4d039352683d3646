// The job's teams, and the ends of other worlds, as far as this rank's machine knows them. No
// record announces a change in these.
#pragma once

#include <string_view>

#include "base/attempt_id.hpp"
#include "base/ids.hpp"
#include "wire/teams.hpp"

namespace tidelock::mpi::port {

// Zero in a job without teams.
std::uint32_t team_count();
wire::TeamState team_state(std::uint32_t team);
// Rises after each change in any of those.
std::uint64_t team_changes();
// The first attempt of member 0, unless the rank is in a team or an ensemble. It must be below
// ranks_so_far(). For an erased rank, which has failed, the number is 0.
AttemptId attempt_of(Rank rank);
// Takes any number. The first world is always running.
wire::WorldFate end_of_world(Rank rank);
// This rank's team has got further, so the count for --max-restarts begins again.
void note_progress();
// As abort_job(), but no team or member goes on, and none starts again.
[[noreturn]] void abort_whole_job(int status, std::string_view reason);

}  // namespace tidelock::mpi::port
