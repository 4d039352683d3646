// A rank's socket for early copies, and the records that go with them: see wire/early.hpp.
#pragma once

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port::early_copies {

// Otherwise a wait calls nothing here. Ranks that share a core find each page cold after a switch.
inline bool are_possible() { return !channel.page->pacing.crowded; }

// For a message to another machine, in place of begin_record().
std::byte* begin(Rank destination, std::size_t bytes);
// Publishes the last message, and returns whether the engine must hurry.
bool end();
// The rank has waited or had a message, or its worker would have run now.
void end_burst();
// Copies may overtake the record of that size which has just been published.
void overlook(std::size_t bytes);
void forget_failed_peers();

// The socket wakes nobody, so the rank must not sleep before this time. It is zero if no copy is
// expected.
Time expected_until();
// Reads the socket. Returns whether deliver() has something to do.
bool any_unread();
// The same for a thread that waits, and so does not have the library lock.
bool may_have_unread();
void deliver();
// For a record of which wire::is_about_early_copies().
void handle(const wire::Record& record);

}  // namespace tidelock::mpi::port::early_copies
