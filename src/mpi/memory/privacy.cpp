#include "mpi/memory/privacy.hpp"

#include <fcntl.h>

#include "base/mapping_query.hpp"
#include "mpi/memory/heap.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::memory {

bool is_private(const void* address, std::int64_t bytes) {
  if (const auto offset = Block::find(address, bytes))
    return *offset < port::channel.page->heaps.shared_start;
  const Fd maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  MappingQuery query{.address = reinterpret_cast<std::uintptr_t>(address)};
  for (const std::uint64_t end = query.address + bytes; query.address < end;
       query.address = query.end) {
    if (!query.ask(maps)) return false;
    if ((query.flags & MappingQuery::kShared) != 0) return false;
  }
  return true;
}

}  // namespace tidelock::mpi::memory
