// Keeps an attempt of a team or a member from changing files once the next may have begun.
#pragma once

namespace tidelock::mpi::file {

// Comes right before each system call that changes a file. It waits while this machine may have
// been expelled, and throws once it has been. Like a slow disk, it handles no input meanwhile.
void await_assurance();

}  // namespace tidelock::mpi::file
