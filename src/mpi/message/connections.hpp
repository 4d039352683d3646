// Keeps a rank in MPI_Finalize while ranks of other worlds may still need it, as to hand on the
// decision of an agreement. Engines hold it only until its own world has finalized.
//
// A call that brings worlds together makes a connection among the members of its communicator, and
// all that is made from that communicator shares it. The members part when each has freed the last
// of those, or has called MPI_Finalize.
#pragma once

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::message::connections {

// For a new communicator that all its survivors have. It uses the context after the communicator's.
void connect(Comm& comm);
void inherit(const Comm& parent, Comm& child);

// Collective. If nothing else has the connection at any member, they have parted on return.
void disconnect(Comm& comm);

// For MPI_Finalize.
bool begin_partings();  // returns whether any was still to begin
void await_partings();

}  // namespace tidelock::mpi::message::connections
