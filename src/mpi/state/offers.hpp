// Which offers become saves. All ranks of a communicator count its offers of a name, and meet at
// a count that they agreed on at their last meeting. Only there can they decide to save.
#pragma once

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::state {

void offer(Comm& comm, const char* name, std::int64_t step);
// After a save or restore that the program asked for: the wait for the next save begins anew.
void restart_interval(const Comm& comm, std::string_view name);

// For a task that passes on. Returns once no offered save of this rank can still take effect.
void settle_saves(std::string_view name);
// For a name that is about to be dropped by one of the ranks that saved it. All of them call this,
// which gives up any offered save and does not wait.
void abandon_saves(std::string_view name);

}  // namespace tidelock::mpi::state
