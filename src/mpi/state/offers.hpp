// Which offers become saves. All ranks of a communicator count its offers of a name, and meet at
// a count that they agreed on at their last meeting. Only there can they decide to save.
#pragma once

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::state {

void offer(Comm& comm, const char* name, std::int64_t step);
// After a save or restore that the program asked for. The name's last save is now that old.
void note_joint_call(const Comm& comm, std::string_view name, Time age);

// The rest take the name of a task's checkpoint. They also act on any other name that has been
// restored for that task. All ranks of `taker` call them.
//
// Returns once no offered save of this rank can still take effect. If they are not wanted, it gives
// up those that no other rank has a part in.
void settle_saves(std::string_view task, const Group& taker, bool are_wanted);
// Its result is safe, or it has passed on, so no move or stop need wait for its save.
void end_task(std::string_view task, const Group& taker);

// Before a task is taken. It never returns in a world that moves or stops, unless there is more to
// save.
void await_leave_to_take();

}  // namespace tidelock::mpi::state
