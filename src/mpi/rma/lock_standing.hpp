// What this rank's engine says of its locks, to ranks that are about to change a file.
#pragma once

namespace tidelock::mpi::rma {

inline bool is_known_to_have_no_lock = false;

// After an unlock that has failed. Others must ask about a rank that has ever lost a lock, and its
// engine can answer for as long as it takes no other.
void note_failed_unlock();
// If is_known_to_have_no_lock, before the program may rely on a new one.
void note_new_lock();
// The host of a mirrored window may be on a machine that nobody asks.
void note_mirrored_window();

}  // namespace tidelock::mpi::rma
