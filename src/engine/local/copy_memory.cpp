#include "engine/local/copy_memory.hpp"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "base/memory_limits.hpp"
#include "engine/local/control_groups.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kHugePage = 2 << 20;
constexpr std::size_t kLeastMapped = 64 << 10;  // the heap keeps what is freed in it
constexpr std::int64_t kLeftToOthers = 32 << 20;

// The number after `key` in a file, or its first number.
std::optional<std::int64_t> number_in(const std::filesystem::path& path,
                                      std::string_view key = {}) {
  std::ifstream file(path);
  for (std::string word; !key.empty() && file >> word && word != key;) {
  }
  std::int64_t number = 0;
  return file >> number ? std::optional(number) : std::nullopt;
}

// Under `ulimit -d`, which the engine's heap and stacks count against too.
bool has_data_to_spare(std::size_t bytes) {
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  return limit.rlim_cur == RLIM_INFINITY ||
         number_in("/proc/thread-self/status", "VmData:").value_or(0) * 1024 + bytes <=
             limit.rlim_cur;
}

// Looks again after each few megabytes, far fewer than it leaves to others.
bool may_take(std::size_t bytes) {
  constexpr std::int64_t kBetweenLooks = 4 * kHugePage;
  static std::atomic<std::int64_t> unseen = 0;
  if ((unseen += static_cast<std::int64_t>(bytes)) < kBetweenLooks) return true;
  const bool room = has_room_for_copies(0);
  if (room) unseen = 0;
  return room;
}

std::byte* map(std::size_t bytes) {
  const std::size_t alignment = bytes < kHugePage ? 0 : kHugePage;
  const std::size_t wide = whole_pages(bytes) + alignment;
  void* place = mmap(nullptr, wide, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (place == MAP_FAILED) return nullptr;
  // The highest aligned part, which adjoins the last block, so that the kernel joins their
  // mappings.
  auto* const low = static_cast<std::byte*>(place);
  const std::size_t below =
      alignment == 0 ? 0 : alignment - reinterpret_cast<std::uintptr_t>(low) % alignment;
  if (below > 0) munmap(low, below);
  if (below < alignment) munmap(low + below + whole_pages(bytes), alignment - below);
  madvise(low + below, bytes, MADV_HUGEPAGE);
  madvise(low + below, bytes, MADV_DONTDUMP);
  return low + below;
}

// A change of a mapping waits for all its page faults, and holds up the next. So threads that each
// mapped their own pages would take turns. Under a limit, unused addresses count.
std::byte* map_huge_page() {
  static std::mutex mutex;
  static std::byte* pages = nullptr;
  static std::size_t left = 0;
  const std::lock_guard lock(mutex);
  if (left == 0) {
    const std::size_t at_once = memory_limits().empty() ? 64 : 1;
    pages = map(at_once * kHugePage);
    if (pages == nullptr) return nullptr;
    left = at_once;
  }
  return pages + --left * kHugePage;
}

}  // namespace

bool has_room_for(std::int64_t bytes) {
  static const std::vector<ControlGroup> groups = limiting_groups();
  const auto fits = [&](const ControlGroup& group) {
    std::int64_t room = group.ceiling - number_in(group.usage).value_or(0);
    for (const std::string_view cache : group.caches) {
      if (bytes > room)
        room += number_in(group.usage.parent_path() / "memory.stat", cache).value_or(0);
    }
    return bytes <= room;
  };
  const auto available = number_in("/proc/meminfo", "MemAvailable:");
  return (!available || bytes <= *available * 1024) && std::ranges::all_of(groups, fits);
}

bool has_room_beside_others(std::size_t bytes) {
  return has_room_for(static_cast<std::int64_t>(bytes) + kLeftToOthers);
}

bool has_room_for_copies(std::size_t bytes) {
  const std::size_t needed = bytes + kLeftToOthers;
  return has_room_beside_others(bytes) && has_addresses_to_spare(needed) &&
         has_data_to_spare(needed);
}

protocol::checkpoint::Block allocate_for_copies(std::size_t bytes) {
  if (!may_take(bytes)) return nullptr;
  if (bytes < kLeastMapped)
    return {new (std::nothrow) std::byte[bytes], std::default_delete<std::byte[]>()};
  std::byte* const block = bytes == kHugePage ? map_huge_page() : map(bytes);
  if (block == nullptr) return nullptr;
  // Many stores fill their blocks by turns, and may_take() sees only the pages that are in use.
  for (std::size_t at = 0, page = whole_pages(1); at < bytes; at += page) block[at] = {};
  return {block, [bytes](std::byte* freed) { munmap(freed, bytes); }};
}

}  // namespace tidelock::engine
