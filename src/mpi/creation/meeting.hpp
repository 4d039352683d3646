// The last step of making an intercommunicator: one agreement over both groups, so that all of
// their survivors get one result. Ranks that cannot come, because their leader died before telling
// them of the other group, say so under a name of their group's that the other group knows.
#pragma once

#include "mpi/comm/comm.hpp"
#include "mpi/message/agreement.hpp"

namespace tidelock::mpi {

// Ends the meeting that others hold with the group of this name.
void stay_away(std::uint64_t name, const Error& reason);

// Waits until `request` is done. Throws if one of `everyone` stays away under one of the names.
void attend(Request& request, const Group& everyone, std::initializer_list<std::uint64_t> names);

// A round among the two named groups of `both`. Throws unless all of them took part.
void meet(Comm& both, std::uint64_t local_name, std::uint64_t remote_name);

}  // namespace tidelock::mpi
