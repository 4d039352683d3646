// MPI_Alloc_mem. Pieces of like size share a Block, so that most calls need no system call and a
// program can have more pieces than mappings. No record lies among the pieces, where a put might
// reach it.
#include <bit>
#include <list>
#include <map>
#include <memory>

#include "mpi/binding/api.hpp"
#include "mpi/core/error.hpp"
#include "mpi/memory/heap.hpp"

namespace tidelock::mpi::memory {
namespace {

constexpr std::size_t kLeastPiece = 64;
constexpr std::size_t kLeastSlab = 64 << 10;
constexpr std::size_t kUsualSlab = 16 << 20;  // slabs grow up to this with their kind's use
constexpr std::size_t kMostIdleBytes = 64 << 20;

struct Slab;

// The pieces of one size and alignment.
struct Kind {
  std::list<Slab*> with_room;  // the next piece comes from the first
  std::size_t slab_bytes = 0;  // of all its slabs
};

struct Slab {
  Slab(Kind& its_kind, std::size_t piece, std::size_t count, std::size_t alignment)
      : block(static_cast<std::int64_t>(piece * count), alignment),
        kind(its_kind),
        piece_bytes(piece),
        taken(count) {
    while (count > 0) free.push_back(--count);
  }

  std::size_t bytes() const { return piece_bytes * taken.size(); }
  bool is_idle() const { return free.size() == taken.size(); }

  Block block;
  Kind& kind;
  std::size_t piece_bytes;
  std::vector<bool> taken;
  std::vector<std::uint32_t> free;
  std::list<Slab*>::iterator in_kind;  // while it has room
  std::list<Slab*>::iterator in_idle;  // while it is idle
};

auto& kinds = *new std::map<std::pair<std::size_t, std::size_t>, Kind>;
auto& slabs = *new std::map<const std::byte*, std::unique_ptr<Slab>, std::greater<>>;
auto& idle = *new std::list<Slab*>;  // oldest first
std::size_t idle_bytes = 0;

// There are eight sizes from each power of two to the next. Huge pieces keep their own.
std::size_t piece_size(std::size_t bytes, std::size_t alignment) {
  const std::size_t step =
      std::max(alignment, bytes <= kMostIdleBytes ? std::bit_floor(bytes) / 8 : 0);
  return (std::max<std::size_t>(bytes, 1) + step - 1) / step * step;
}

void discard(Slab& slab) {
  idle.erase(slab.in_idle);
  idle_bytes -= slab.bytes();
  slab.kind.with_room.erase(slab.in_kind);
  slab.kind.slab_bytes -= slab.bytes();
  slabs.erase(slab.block.data());
}

void note_idle(Slab& slab) {
  slab.in_idle = idle.insert(idle.end(), &slab);
  idle_bytes += slab.bytes();
}

void add_slab(Kind& kind, std::size_t piece, std::size_t alignment) {
  const std::size_t count = std::clamp(kind.slab_bytes, kLeastSlab, kUsualSlab) / piece;
  auto made = std::make_unique<Slab>(kind, piece, std::max<std::size_t>(count, 1), alignment);
  Slab& slab = *made;
  slabs.emplace(slab.block.data(), std::move(made));
  slab.in_kind = kind.with_room.insert(kind.with_room.begin(), &slab);
  kind.slab_bytes += slab.bytes();
  note_idle(slab);
}

void* allocate(std::size_t bytes, std::size_t alignment) {
  const std::size_t piece = piece_size(bytes, alignment);
  if (piece > INT64_MAX) throw Error(MPI_ERR_NO_MEM, "{} bytes of memory cannot be had", bytes);
  Kind& kind = kinds[{std::min(piece, kMostIdleBytes + 1), alignment}];
  if (kind.with_room.empty()) add_slab(kind, piece, alignment);
  Slab& slab = *kind.with_room.front();
  if (slab.is_idle()) {
    idle.erase(slab.in_idle);
    idle_bytes -= slab.bytes();
  }
  const std::size_t number = slab.free.back();
  slab.free.pop_back();
  slab.taken[number] = true;
  if (slab.free.empty()) kind.with_room.pop_front();
  return slab.block.data() + number * piece;
}

// Returns false unless `base` is a piece that is taken.
bool release(const std::byte* base) {
  const auto found = slabs.lower_bound(base);
  if (found == slabs.end()) return false;
  Slab& slab = *found->second;
  const auto within = static_cast<std::size_t>(base - found->first);
  const std::size_t number = within / slab.piece_bytes;
  if (within % slab.piece_bytes != 0 || within >= slab.bytes() || !slab.taken[number]) return false;
  std::list<Slab*>& with_room = slab.kind.with_room;
  if (slab.free.empty()) slab.in_kind = with_room.insert(with_room.begin(), &slab);
  slab.taken[number] = false;
  slab.free.push_back(number);
  if (!slab.is_idle()) return true;
  note_idle(slab);
  if (slab.bytes() > kMostIdleBytes) discard(slab);
  while (idle_bytes > kMostIdleBytes) discard(*idle.front());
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
