// The kernel files a thread that sleeps on a robust or process-shared lock under the page that
// holds the lock. Once that page has been replaced, the program's own wake-ups would miss it.
#pragma once

#include "mpi/memory/address_space.hpp"

namespace tidelock::mpi::memory {

// False if the kernel does not tell, or if some thread is in a wait that only a lock's owner can
// end.
bool sleepers_can_be_woken(const Extent& pages);

// For pages that have left the arena. Each thread that still sleeps there wakes, finds its lock or
// condition unchanged, and sleeps again on the new page.
void wake_sleepers(int arena, const Extent& pages);

}  // namespace tidelock::mpi::memory
