// Hands a link's frames to the transport or to a relay.
#pragma once

#include "protocol/data/relays.hpp"

namespace tidelock::protocol::data {

// Seals what the link has ready, and sends as much as is taken.
void transmit(SharedLink& shared, const Turn& turn, const EndLog& ends, Relays& relays,
              Transport& transport);

}  // namespace tidelock::protocol::data
