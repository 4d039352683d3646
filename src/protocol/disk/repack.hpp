// Small checkpoints share packs, and one that is never replaced would keep a whole pack for good.
#pragma once

#include "protocol/disk/catalog.hpp"

namespace tidelock::protocol::disk {

// While more of the listed packs' bytes are unused than used, copies the segments of the emptiest
// into the new pack `target`, and lists them there. It copies little in one call, and changes
// nothing if that fails. A pack that fails to be read is added to `unreadable`, and then left
// alone.
void repack(Files& files, Catalog& catalog, const PackId& target, std::set<PackId>& unreadable);

}  // namespace tidelock::protocol::disk
