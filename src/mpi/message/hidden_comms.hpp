// mpi4py reduces objects by sends and receives, on communicators that it hides in an attribute of
// the program's. Those calls must end when a collective on the program's communicator would.
#pragma once

#include <optional>

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi::message::hidden_comms {

// The communicator for which a constructor on `parent` makes a hidden one in `place`, or null.
CommPtr served_from(Comm& parent, const MPI_Comm* place);
// `place` now has the handle. With an error, the communicator is broken from the start.
void add(const CommPtr& served, const MPI_Comm* place, std::optional<Error> error = {});
void remove(ContextId context);

inline bool any_broken = false;
std::optional<Error> obstacle(ContextId context);

// For every error of a call on a communicator.
void on_error(MPI_Comm handle, const Error& error);
void on_news();

}  // namespace tidelock::mpi::message::hidden_comms
