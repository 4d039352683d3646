#include "base/mapping.hpp"

#include <sys/auxv.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "base/memory_limits.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kGuardBytes = 64 * 1024;  // whole pages on every system
// A program may index a shared window with any stride, and must not reach the next one.
constexpr std::size_t kGapAfterShared = std::size_t{1} << 30;
// With its guard each takes two of the 65,530 that a process usually may have.
constexpr int kMostMappings = 24000;

std::atomic<int> mappings = 0;

// The kernel fills the address space from its ends, or upward from a third of the way. So the two
// eighths round the middle stay empty: one is for what the program uses, and one for the rest.
// If the place is taken all the same, the kernel picks another, and the guards still hold.
void* distant_place(std::size_t bytes, bool for_program) {
  static std::atomic<std::uint64_t> used[2];
  const std::uint64_t eighth = std::bit_ceil(getauxval(AT_RANDOM)) / 8;  // that is on the stack
  const std::uint64_t at = used[for_program].fetch_add(bytes + (for_program ? kGapAfterShared : 0));
  const std::uint64_t place = (for_program ? 3 : 4) * eighth + eighth / 4 + at % (eighth / 2);
  return reinterpret_cast<void*>(place);  // NOLINT(*-int-to-ptr)
}

std::byte* map(void* place, std::size_t bytes, int protection, int flags, int fd = -1,
               std::uint64_t offset = 0) {
  void* start = mmap(place, bytes, protection, flags, fd, static_cast<off_t>(offset));
  checked(start == MAP_FAILED ? -1 : 0, "mmap");
  return static_cast<std::byte*>(start);
}

}  // namespace

Mapping::Mapping(int fd, std::uint64_t offset, std::size_t bytes, Use use, std::size_t alignment)
    : Mapping() {
  if (bytes == 0) return;
  if (use == Use::kOptional && (mappings >= kMostMappings || !has_addresses_to_spare(bytes))) {
    throw std::system_error(ENOMEM, std::generic_category(), "mmap");
  }
  const std::size_t lead = offset % page_bytes();
  const std::size_t pages = whole_pages(lead + bytes);
  const std::size_t guard = use == Use::kOwn ? 0 : kGuardBytes;
  alignment = std::max(alignment, page_bytes());
  const std::size_t all = guard + (alignment - page_bytes()) + pages + guard;
  void* place = use == Use::kOwn ? nullptr : distant_place(all, use == Use::kShared);
  taken_ = {map(place, all, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS), all};
  ++mappings;

  std::byte* start = taken_.data() + guard;
  start += -reinterpret_cast<std::uintptr_t>(start) % alignment;
  const int kind = fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
  data_ = map(start, pages, PROT_READ | PROT_WRITE, kind | MAP_FIXED, fd, offset - lead) + lead;
  bytes_ = bytes;
  if (use != Use::kOwn) checked(madvise(start, pages, MADV_DONTDUMP), "madvise");
}

Mapping::~Mapping() {
  if (taken_.empty()) return;
  munmap(taken_.data(), taken_.size());
  --mappings;
}

}  // namespace tidelock
