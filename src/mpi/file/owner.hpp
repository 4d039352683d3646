// What the entry points need in order to tell a file's error handler.
#pragma once

#include <memory>

#include "mpi/core/errhandler.hpp"

namespace tidelock::mpi::file {

struct File;

// Null stands for MPI_FILE_NULL and for bad handles. A failed close ends the handle, but not this.
using Owner = std::shared_ptr<const File>;

Owner owner_of(MPI_File handle);
HandlerCall raise(const Owner& owner, const Error& error);

}  // namespace tidelock::mpi::file
