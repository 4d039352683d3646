// Deleting a file at its close once it is revoked, when no rank may wait to ask for another's
// locks. Each leaves word of them in the shared pointer's file instead.
#pragma once

#include "mpi/file/file.hpp"
#include "mpi/file/names.hpp"

namespace tidelock::mpi::file {

// For an open. Says that this rank may hold a lock, now or as soon as it has a window.
void note_windows_for(File& file);
// For the close. Runs the deletion, unless another rank may hold a lock or closed under one.
void delete_if_unguarded(File& file, const Deletion& deletion);

}  // namespace tidelock::mpi::file
