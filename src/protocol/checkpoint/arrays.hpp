// A rank's protected arrays, wherever they lie in its memory, as one segment.
#pragma once

#include "protocol/checkpoint/host.hpp"
#include "wire/control.hpp"

namespace tidelock::protocol::checkpoint {

// All of the rank's process, whose offsets are addresses, or all of the arena.
using OpenMemory = std::function<std::unique_ptr<Memory>(wire::Backing)>;

// The window has no memory if the table of arrays cannot be read, or makes no sense.
Window open_arrays(const OpenMemory& open, const wire::CheckpointArrays& arrays);

}  // namespace tidelock::protocol::checkpoint
