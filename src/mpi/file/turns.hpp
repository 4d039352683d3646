// A change to a file that one rank makes in a collective call, while others hold the windows' locks
// that guard it.
#pragma once

#include <functional>
#include <memory>

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::file {

// File locks of any kind, for as long as it lives.
using Held = std::shared_ptr<const void>;

// A rank gives up its file locks while it waits for one of the group that has stopped. Those who
// want the file would see only a holder that answers, and wait without bound.
bool must_let_go(const Group& group, Time waits_since);

// Collective. One after another, each rank that `changes` takes its file locks, has every rank
// confirm its windows' locks, and runs `change`. All throw if any step threw anywhere.
void change_in_turns(Comm& comm, bool changes, const std::function<Held()>& lock,
                     const std::function<void()>& change);

}  // namespace tidelock::mpi::file
