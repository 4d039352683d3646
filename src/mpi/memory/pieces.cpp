// MPI_Alloc_mem. Small pieces of like size share a slab, and a large one has its own pages. Most
// calls need no system call, and a program can have more pieces than mappings. No record lies among
// the pieces, where a put might reach it.
#include <bit>
#include <list>
#include <map>
#include <memory>

#include "base/memory_limits.hpp"
#include "mpi/binding/api.hpp"
#include "mpi/core/error.hpp"
#include "mpi/memory/spans.hpp"

namespace tidelock::mpi::memory {
namespace {

constexpr std::size_t kLeastPiece = 64;
constexpr std::size_t kSlabBytes = 64 << 10;  // at most
constexpr std::size_t kMostIdleBytes = 64 << 20;

struct Slab;

// The pieces of one size.
struct Kind {
  std::list<Slab*> with_room;  // the next piece comes from the first
  bool has_idle = false;       // one slab stays, even if it has no piece in use
};

struct Slab {
  Slab(Kind& its_kind, std::size_t piece)
      : kind(its_kind), piece_bytes(piece), taken(kSlabBytes / piece) {
    for (std::size_t count = taken.size(); count > 0;) free.push_back(--count);
  }

  std::size_t bytes() const { return piece_bytes * taken.size(); }
  bool is_idle() const { return free.size() == taken.size(); }

  std::byte* start = nullptr;
  Kind& kind;
  std::size_t piece_bytes;
  std::vector<bool> taken;
  std::vector<std::uint32_t> free;
  std::list<Slab*>::iterator in_kind;  // while it has room
};

auto& spans = *new Spans;
auto& kinds = *new std::map<std::size_t, Kind>;
auto& slabs = *new std::map<const std::byte*, std::unique_ptr<Slab>, std::greater<>>;

// There are eight sizes from each power of two to the next.
std::size_t piece_size(std::size_t bytes, std::size_t alignment) {
  const std::size_t step = std::max(alignment, std::bit_floor(bytes) / 8);
  return (std::max<std::size_t>(bytes, 1) + step - 1) / step * step;
}

void add_slab(Kind& kind, std::size_t piece) {
  auto made = std::make_unique<Slab>(kind, piece);
  Slab& slab = *made;
  slab.start = spans.take(whole_pages(slab.bytes()), page_bytes());
  slabs.emplace(slab.start, std::move(made));
  slab.in_kind = kind.with_room.insert(kind.with_room.begin(), &slab);
  kind.has_idle = true;
}

void* allocate(std::size_t bytes, std::size_t alignment) {
  if (bytes > kSlabBytes || alignment > page_bytes()) {
    const std::size_t pages = whole_pages(std::max<std::size_t>(bytes, 1));
    if (pages > INT64_MAX) throw Error(MPI_ERR_NO_MEM, "{} bytes of memory cannot be had", bytes);
    return spans.take(pages, alignment);
  }
  const std::size_t piece = piece_size(bytes, alignment);
  Kind& kind = kinds[piece];
  if (kind.with_room.empty()) add_slab(kind, piece);
  Slab& slab = *kind.with_room.front();
  if (slab.is_idle()) kind.has_idle = false;
  const std::size_t number = slab.free.back();
  slab.free.pop_back();
  slab.taken[number] = true;
  if (slab.free.empty()) kind.with_room.pop_front();
  return slab.start + number * piece;
}

bool release_pages(const std::byte* start) {
  if (!spans.give_back(start)) return false;
  spans.keep_at_most(kMostIdleBytes - kinds.size() * kSlabBytes);
  return true;
}

// Returns false unless `base` is a piece that is taken.
bool release(const std::byte* base) {
  const auto found = slabs.lower_bound(base);
  if (found == slabs.end()) return release_pages(base);
  Slab& slab = *found->second;
  const auto within = static_cast<std::size_t>(base - slab.start);
  if (within >= slab.bytes()) return release_pages(base);
  const std::size_t number = within / slab.piece_bytes;
  if (within % slab.piece_bytes != 0 || !slab.taken[number]) return false;
  std::list<Slab*>& with_room = slab.kind.with_room;
  if (slab.free.empty()) slab.in_kind = with_room.insert(with_room.begin(), &slab);
  slab.taken[number] = false;
  slab.free.push_back(number);
  if (!slab.is_idle() || !std::exchange(slab.kind.has_idle, true)) return true;
  with_room.erase(slab.in_kind);
  release_pages(slab.start);
  slabs.erase(found);
  return true;
}

}  // namespace
}  // namespace tidelock::mpi::memory

namespace tidelock::api {

using namespace mpi::memory;  // NOLINT(google-build-using-namespace)

void Alloc_mem(MPI_Aint size, MPI_Info info, void* baseptr) {
  if (size < 0) throw mpi::Error(MPI_ERR_SIZE, "size {} is negative", size);
  *static_cast<void**>(baseptr) =
      allocate(size, std::max(kLeastPiece, alignment_in(mpi::info_of(info))));
}

void Free_mem(void* base) {
  if (base != nullptr && !release(static_cast<const std::byte*>(base))) {
    throw mpi::Error(MPI_ERR_BASE, "{} did not come from MPI_Alloc_mem, or is already free", base);
  }
}

}  // namespace tidelock::api
