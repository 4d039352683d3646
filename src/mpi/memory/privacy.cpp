#include "mpi/memory/privacy.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

#include "base/fd.hpp"
#include "mpi/memory/heap.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::memory {
namespace {

// PROCMAP_QUERY and the start of its structure, which older headers lack.
struct MappingQuery {
  static constexpr unsigned long kRequest = 0xc0686611;
  static constexpr std::uint64_t kShared = 8;

  std::uint64_t size = sizeof(MappingQuery);
  std::uint64_t filter = 0;
  std::uint64_t address = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
};

}  // namespace

bool is_private(const void* address, std::int64_t bytes) {
  if (const auto offset = Block::find(address, bytes))
    return *offset < port::channel.page->heaps.shared_start;
  const Fd maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  MappingQuery query{.address = reinterpret_cast<std::uintptr_t>(address)};
  for (const std::uint64_t end = query.address + bytes; query.address < end;
       query.address = query.end) {
    if (syscall(SYS_ioctl, maps.get(), MappingQuery::kRequest, &query) != 0) return false;
    if ((query.flags & MappingQuery::kShared) != 0) return false;
  }
  return true;
}

}  // namespace tidelock::mpi::memory
