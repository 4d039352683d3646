#include "protocol/disk/checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidelock::protocol::disk {

static_assert(XXH_VERSION_NUMBER >= 800, "XXH3 has given the same values only since xxHash 0.8");

std::uint64_t checksum(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace tidelock::protocol::disk
