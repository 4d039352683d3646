// Messages between ranks of one machine, which go round the engine when they can.
//
// A sender claims one of the receiver's lanes at its first message. A message that is too long, or
// finds the lane full, makes a detour through the engine. So do all after it, until the receiver
// has caught up with them, which keeps the order.
#pragma once

#include "mpi/port/port.hpp"
#include "wire/record.hpp"

namespace tidelock::mpi::port::lanes {

// Space for the message's body, or null if the engine must carry it.
std::byte* begin(const wire::Header& header);
// Returns false if the last begin() gave no space.
bool end();

// Looks for new messages, and returns whether there are any. Call it after looking at the inbox:
// the lanes then hold all that their senders wrote before what the inbox says of them.
bool refresh();
void deliver(Listener& listener);
void note_detour(Rank source);

// These two differ while any lane has unread messages. The second needs no library lock.
std::uint64_t bytes_read();
std::uint64_t bytes_published();

}  // namespace tidelock::mpi::port::lanes
