// Messages between ranks of one machine, which go round the engine when they can.
//
// A sender claims one of the receiver's local rings at its first message. A message that is too
// long, or finds the local ring or the send pool full, makes a detour through the engine. So do all
// after it, until the receiver has caught up with them, which keeps the order.
#pragma once

#include "mpi/port/port.hpp"

namespace tidelock::mpi::port::local_rings {

// Space for the body of a message to a neighbour, or null if the engine must carry it.
std::byte* begin(Rank receiver, std::size_t bytes);
// Returns false if the last begin() gave no space.
bool end();
// In place of end(), for a message that could not be written.
void abandon();

// Whether any local ring has an unread message. It needs no library lock. Call it after looking at
// the inbox: the local rings then hold all that their senders wrote before what the inbox says of
// them.
bool any_unread();
void deliver(Listener& listener);
// Changes with each message that is delivered.
std::uint32_t taken();
void note_detour(Rank source);

}  // namespace tidelock::mpi::port::local_rings
