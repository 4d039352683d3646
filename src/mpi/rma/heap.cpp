#include "mpi/rma/heap.hpp"

#include <fcntl.h>

#include <map>
#include <memory>
#include <unordered_map>

#include "mpi/binding/api.hpp"
#include "mpi/core/error.hpp"
#include "mpi/core/info.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/rma/forks.hpp"

namespace tidelock::mpi::rma {
namespace {

auto& blocks = *new std::map<const std::byte*, const Block*>;
std::uint64_t next_own = wire::kHeapStart;
std::uint64_t next_shared = wire::kSharedHeapStart;

std::uint64_t whole_pages(std::uint64_t bytes) {
  const auto page = static_cast<std::uint64_t>(getpagesize());
  return (bytes + page - 1) / page * page;
}

// The arena is sparse and would accept any size, so ask the kernel if it would allow malloc this.
bool plausible(std::size_t bytes) {
  void* trial = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return trial != MAP_FAILED && munmap(trial, bytes) == 0;
}

}  // namespace

std::uint64_t Block::reserve(std::int64_t bytes, Owner owner) {
  std::uint64_t& next = owner == Owner::kThisRank ? next_own : next_shared;
  const std::uint64_t end = owner == Owner::kThisRank ? wire::kSharedHeapStart : wire::kSliceBytes;
  const std::uint64_t pages = whole_pages(bytes);
  if (pages > end - next || (pages > 0 && !plausible(pages))) {
    throw Error(MPI_ERR_NO_MEM, "{} bytes of memory cannot be had", bytes);
  }
  return port::channel.slice + std::exchange(next, next + pages);
}

std::optional<std::uint64_t> Block::find(const void* address, std::int64_t bytes) {
  const auto* start = static_cast<const std::byte*>(address);
  const auto after = blocks.upper_bound(start);
  if (after == blocks.begin()) return std::nullopt;
  const Block& block = *std::prev(after)->second;
  const auto within = static_cast<std::uint64_t>(start - block.data());
  if (within + bytes > block.mapping_.size()) return std::nullopt;
  return block.offset_ + within;
}

Block::Block(std::uint64_t offset, std::int64_t bytes, Owner owner) : offset_(offset) {
  const std::lock_guard still(stillness);
  try {
    mapping_ = Mapping(port::channel.arena, offset, whole_pages(bytes));
  } catch (const std::system_error& error) {
    throw Error(MPI_ERR_NO_MEM, "{} bytes of memory cannot be had: {}", bytes, error.what());
  }
  if (bytes == 0) return;
  if (owner == Owner::kThisRank && !withhold_from_children(data(), mapping_.size())) {
    throw Error(MPI_ERR_NO_MEM, "{} bytes of memory cannot be kept from child processes", bytes);
  }
  blocks.emplace(data(), this);
}

Block::~Block() {
  const std::lock_guard still(stillness);
  const Mapping mapping = std::move(mapping_);
  // A forked child frees only its copy.
  if (blocks.erase(mapping.data()) == 0 || getpid() != process_) return;
  fallocate(port::channel.arena, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(offset_), static_cast<off_t>(mapping.size()));
}

}  // namespace tidelock::mpi::rma

namespace tidelock::api {
namespace {

using mpi::rma::Block;

// A process may have only so many mappings, so small pieces come from the ordinary heap.
constexpr MPI_Aint kSmall = 1024;
auto& allocations = *new std::unordered_map<void*, std::shared_ptr<void>>;

}  // namespace

void Alloc_mem(MPI_Aint size, MPI_Info info, void* baseptr) {
  if (size < 0) throw mpi::Error(MPI_ERR_SIZE, "size {} is negative", size);
  std::shared_ptr<void> memory;
  if (!mpi::info_of(info).get("mpi_minimum_memory_alignment") && size < kSmall) {
    memory = std::shared_ptr<std::byte[]>(new std::byte[size]);
  } else {
    size = std::max<MPI_Aint>(size, 1);
    const auto owner = Block::Owner::kThisRank;
    const auto block = std::make_shared<Block>(Block::reserve(size, owner), size, owner);
    memory = {block, block->data()};
  }
  *static_cast<void**>(baseptr) = memory.get();
  allocations.emplace(memory.get(), memory);
}

void Free_mem(void* base) {
  if (base != nullptr && allocations.erase(base) == 0) {
    throw mpi::Error(MPI_ERR_BASE, "{} did not come from MPI_Alloc_mem, or is already free", base);
  }
}

}  // namespace tidelock::api
