// Deleting a file, in such a way that the next holder of a window's lock cannot be overtaken by it.
#pragma once

#include <memory>

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// Throws if this rank has been replaced.
void delete_file(const std::string& path, Patience patience);
// Comes before an open. Waits for an earlier holder that has begun to delete the file.
// Returns the descriptor that it used, if to close that could drop a lockf() of the program's.
std::unique_ptr<Storage> await_deletion(const std::string& path, Patience patience);

}  // namespace tidelock::mpi::file
