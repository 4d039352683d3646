#include "mpi/memory/adoption.hpp"

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "base/clock.hpp"
#include "mpi/core/error.hpp"
#include "mpi/memory/forks.hpp"
#include "mpi/memory/heap.hpp"
#include "mpi/memory/page_moves.hpp"
#include "mpi/port/channel.hpp"

// Where the kernel writes to a thread, from glibc 2.35 on.
extern "C" [[gnu::weak]] const std::ptrdiff_t __rseq_offset;  // NOLINT(*-reserved-identifier)

namespace tidelock::mpi::memory {
namespace {

constexpr std::int64_t kLargest = std::int64_t{1} << 30;
constexpr std::size_t kMostMappings = 16384;  // a quarter of the usual limit; a move adds a few
// Once the allowance is spent, moves take at most one part in kThrift of the running time.
constexpr int kThrift = 50;
constexpr Time kAllowance = std::chrono::milliseconds(20);
// Offsets set aside on each side of an area, for arrays that share an edge page with it.
constexpr std::uint64_t kRoom = 64 << 20;

// Whole pages.
struct Span {
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;

  std::uint64_t bytes() const { return end - start; }
  bool meets(const Span& other) const { return start < other.end && other.start < end; }
};

// Pages that were moved to the arena.
struct Area : Span {
  std::uint64_t offset = 0;
  Time since{};
  Time cost{};  // charged only when pages move back, so that lasting windows never hold others up
  std::uint64_t room_below = 0;  // bytes of offsets that have never been used
  std::uint64_t room_above = 0;

  Area part(std::uintptr_t from, std::uintptr_t to) const {
    return {{from, to}, offset + (from - start), since};
  }
};

using Pins = std::multimap<std::pair<ContextId, std::uintptr_t>, Span>;
auto& pins = *new Pins;
auto& areas = *new std::vector<Area>;
bool forbidden = false;
Time paid_until{};
std::uint64_t offsets_left = std::uint64_t{1} << 46;  // the rest are for MPI_Alloc_mem

std::uintptr_t address_of(const void* place) { return reinterpret_cast<std::uintptr_t>(place); }

Span pages_of(std::uintptr_t address, std::uint64_t bytes) {
  const std::uintptr_t page = getpagesize();
  return {address / page * page, (address + bytes + page - 1) / page * page};
}

// Costs are in this time, so that a rank is not charged for being stopped or kept from its core.
Time processor_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Time(used.tv_nsec);
}

void charge(Time since, Time cost) { paid_until = std::max(paid_until, since) + kThrift * cost; }

// This thread's stack and its own variables are written during a move, wherever they lie.
bool is_in_use(const Span& pages) {
  constexpr std::uintptr_t kFrames = 32 << 10;
  const std::uintptr_t self = address_of(__builtin_thread_pointer());
  [[gnu::tls_model("initial-exec")]] static thread_local char ours;
  const std::uintptr_t rseq = self + (&__rseq_offset != nullptr ? __rseq_offset : 0);
  const auto [first, last] = std::minmax({self, rseq, address_of(&errno), address_of(&ours)});
  return pages.meets(pages_of(address_of(__builtin_frame_address(0)) - kFrames, kFrames)) ||
         pages.meets(pages_of(first, last - first + 1));
}

template <class Test>
bool is_covered(const AddressSpace& space, Span pages, Test test) {
  for (const Extent& extent : space.extents) {
    if (extent.start > pages.start || extent.end <= pages.start) continue;
    if (!test(extent)) return false;
    if (extent.end >= pages.end) return true;
    pages.start = extent.end;
  }
  return false;
}

// The kernel has the last word: the program may have unmapped an area and got its address again.
bool lies_at(const AddressSpace& space, const Span& pages, std::uint64_t offset) {
  return is_covered(space, pages, [&](const Extent& extent) {
    return extent.kind == Extent::Kind::kArena &&
           extent.offset - extent.start == offset - pages.start;
  });
}

bool may_move(const AddressSpace& space, const Span& pages) {
  return !space.threaded && !space.pinned && space.extents.size() < kMostMappings &&
         !is_in_use(pages) &&
         std::ranges::none_of(pins, [&](const auto& pin) { return pin.second.meets(pages); }) &&
         is_covered(space, pages, [](const Extent& e) { return e.kind == Extent::Kind::kPlain; });
}

bool move_in(Area area) {
  const std::size_t moved = move_to_arena(
      port::channel.arena, {area.start, area.end, area.offset, PROT_READ | PROT_WRITE});
  const bool whole = moved == area.bytes();
  if (!whole) area = area.part(area.start, area.start + moved);
  if (moved > 0) areas.push_back(area);
  port::channel.mailbox->own_bytes += moved;
  return whole;
}

std::optional<std::uint64_t> start_area(const Span& pages, Time began) {
  const std::uint64_t bytes = pages.bytes() + 2 * kRoom + kMoveBytes;
  if (bytes > offsets_left) return std::nullopt;
  offsets_left -= bytes;
  std::uint64_t offset = 0;
  try {
    offset = Block::reserve(static_cast<std::int64_t>(bytes), Block::Owner::kThisRank);
  } catch (const Error&) {
    return std::nullopt;
  }
  // Aligned, so that punching one step never has to split a huge page that someone is reading.
  offset += kRoom + kMoveBytes - offset % kMoveBytes;
  return move_in({pages, offset, began, {}, kRoom, kRoom}) ? std::optional(offset) : std::nullopt;
}

// For pages of which some, at one end or all, are in `area` already.
std::optional<std::uint64_t> extend(const AddressSpace& space, Area& area, const Span& pages,
                                    Time began) {
  const std::uint64_t offset = area.part(pages.start, pages.end).offset;
  if (lies_at(space, pages, offset)) return offset;
  const bool above = pages.start >= area.start;
  const Area old = above ? area.part(pages.start, area.end) : area.part(area.start, pages.end);
  Area rest = above ? area.part(area.end, pages.end) : area.part(pages.start, area.start);
  const auto room = above ? &Area::room_above : &Area::room_below;
  if (rest.end <= rest.start || rest.bytes() > area.*room || !lies_at(space, old, old.offset) ||
      !may_move(space, rest)) {
    return std::nullopt;
  }
  rest.since = began;
  rest.*room = std::exchange(area.*room, 0) - rest.bytes();
  return move_in(rest) ? std::optional(offset) : std::nullopt;
}

std::optional<std::uint64_t> place(const AddressSpace& space, const Span& pages, Time began) {
  if (may_move(space, pages)) return start_area(pages, began);
  for (std::size_t i = 0; i < areas.size(); ++i) {
    if (!areas[i].meets(pages)) continue;
    if (const auto offset = extend(space, areas[i], pages, began)) return offset;
  }
  return std::nullopt;
}

// What is left of an area, which the program may have unmapped or protected in part.
void add_remains(std::vector<Extent>& remains, const AddressSpace& space, const Area& area) {
  for (Extent extent : space.extents) {
    const std::uint64_t first = std::max(extent.offset, area.offset);
    const std::uint64_t end =
        std::min(extent.offset + (extent.end - extent.start), area.offset + area.bytes());
    if (extent.kind != Extent::Kind::kArena || first >= end) continue;
    extent.start += first - extent.offset;
    extent.end = extent.start + (end - first);
    extent.offset = first;
    Extent* before = remains.empty() ? nullptr : &remains.back();
    if (before != nullptr && before->end == extent.start &&
        before->protection == extent.protection &&
        before->offset - before->start == extent.offset - extent.start) {
      before->end = extent.end;
    } else {
      remains.push_back(extent);
    }
  }
}

// The arena would keep the pages that the program has unmapped.
void free_unmapped(const AddressSpace& space, const Area& area) {
  const std::uint64_t end = area.offset + area.bytes();
  std::multimap<std::uint64_t, std::uint64_t> mapped{{end, 0}};
  for (const Extent& extent : space.extents) {
    if (extent.kind != Extent::Kind::kArena && extent.kind != Extent::Kind::kArenaCopy) continue;
    if (extent.offset < end) mapped.emplace(extent.offset, extent.end - extent.start);
  }
  std::uint64_t from = area.offset;
  for (const auto& [offset, bytes] : mapped) {
    if (offset > from) punch(port::channel.arena, {0, offset - from, from});
    from = std::max(from, offset + bytes);
  }
}

bool move_out(const AddressSpace& space, const Area& area) {
  std::vector<Extent> remains;
  add_remains(remains, space, area);
  const int arena = port::channel.arena;
  free_unmapped(space, area);
  return std::ranges::all_of(remains, [&](const Extent& pages) {
    return space.threaded || is_in_use({pages.start, pages.end})
               ? move_to_private_atomically(arena, pages)
               : move_to_private(arena, pages);
  });
}

// Sorts the pages of an area into those that some window still needs, and the rest.
void divide(const Area& area, std::vector<Area>& kept, std::vector<Area>& loose) {
  std::map<std::uintptr_t, std::uintptr_t> needed{{area.end, area.end}};
  for (const auto& [key, pages] : pins) {
    if (!pages.meets(area)) continue;
    std::uintptr_t& end = needed[std::max(pages.start, area.start)];
    end = std::max(end, std::min(pages.end, area.end));
  }
  const std::size_t loose_before = loose.size();
  std::uintptr_t at = area.start;
  std::uintptr_t kept_from = area.start;
  for (const auto& [start, end] : needed) {
    if (start > at) {
      if (at > kept_from) kept.push_back(area.part(kept_from, at));
      loose.push_back(area.part(at, start));
      kept_from = start;
    }
    at = std::max(at, end);
  }
  if (loose.size() == loose_before) return kept.push_back(area);
  if (area.end > kept_from) kept.push_back(area.part(kept_from, area.end));
  loose.back().cost = area.cost;
}

void give_back() {
  const std::lock_guard lock(page_move_lock);
  const Time used = processor_time();
  std::vector<Area> kept;
  std::vector<Area> loose;
  for (const Area& area : areas) divide(area, kept, loose);
  if (loose.empty()) return;
  const auto space = AddressSpace::survey(port::channel.arena);
  Time since = read_clock();
  Time cost{};
  for (Area& area : loose) {
    since = std::min(since, area.since);
    cost += std::exchange(area.cost, {});
    if (!space || space->pinned || !move_out(*space, area)) {
      kept.push_back(area);
    } else {
      port::channel.mailbox->own_bytes -= area.bytes();
    }
  }
  areas = std::move(kept);
  charge(since, cost + (processor_time() - used));
}

void drop(Pins::iterator first, Pins::iterator end) {
  pins.erase(first, end);
  if (!areas.empty()) give_back();
}

}  // namespace

void forbid_adoption() { forbidden = true; }

std::optional<std::uint64_t> adopt(const void* base, std::int64_t bytes) {
  if (forbidden) return std::nullopt;
  const Time began = read_clock();
  const Span pages = pages_of(address_of(base), bytes);
  // The mapping of a single page could not be kept from growing.
  if (bytes < getpagesize() || std::cmp_equal(pages.bytes(), getpagesize()) || bytes > kLargest ||
      paid_until > began + kThrift * kAllowance) {
    return std::nullopt;
  }
  const std::lock_guard lock(page_move_lock);
  const Time used = processor_time();
  const auto space = AddressSpace::survey(port::channel.arena);
  const std::size_t before = areas.size();
  std::optional<std::uint64_t> offset = space ? place(*space, pages, began) : std::nullopt;
  const Time cost = processor_time() - used;
  if (areas.size() == before) {
    charge(began, cost);
  } else {
    areas.back().cost = cost;
  }
  if (offset) *offset += address_of(base) - pages.start;
  return offset;
}

void pin(ContextId window, const void* base, std::int64_t bytes) {
  const Span pages = bytes > 0 ? pages_of(address_of(base), bytes) : Span{};
  pins.emplace(std::pair(window, address_of(base)), pages);
}

void unpin(ContextId window, const void* base) {
  const auto found = pins.find({window, address_of(base)});
  if (found == pins.end()) return;
  const Span pages = found->second;
  pins.erase(found);
  if (std::ranges::any_of(areas, [&](const Area& area) { return area.meets(pages); })) give_back();
}

void unpin(ContextId window) {
  drop(pins.lower_bound({window, 0}), pins.upper_bound({window, UINTPTR_MAX}));
}

void unpin_all() { drop(pins.begin(), pins.end()); }

}  // namespace tidelock::mpi::memory
