// Deleting a file, in such a way that the next holder of a window's lock cannot be overtaken by it.
#pragma once

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// Throws if this rank has been replaced.
void delete_file(const std::string& path, Patience patience);
// Comes before an open. Waits for an earlier holder that has begun to delete the file.
void await_deletion(const std::string& path, Patience patience);

}  // namespace tidelock::mpi::file
