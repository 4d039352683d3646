// A rank's protected arrays, wherever they lie in its memory, as one segment.
#pragma once

#include "protocol/checkpoint/host.hpp"

namespace tidelock::protocol::checkpoint {

// The offsets of `all` are the rank's addresses. The window has no memory if the table of arrays
// cannot be read, or makes no sense.
Window open_arrays(std::unique_ptr<Memory> all, const wire::CheckpointArrays& arrays);

}  // namespace tidelock::protocol::checkpoint
