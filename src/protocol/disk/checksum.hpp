// The checksum of the stored format: XXH3 with 64 bits and no seed.
#pragma once

#include "base/ids.hpp"

namespace tidelock::protocol::disk {

std::uint64_t checksum(Bytes bytes);

}  // namespace tidelock::protocol::disk
