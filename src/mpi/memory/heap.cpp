#include "mpi/memory/heap.hpp"

#include <fcntl.h>

#include <bit>
#include <charconv>
#include <map>
#include <random>

#include "base/memory_limits.hpp"
#include "data/strided.hpp"
#include "mpi/core/error.hpp"
#include "mpi/memory/forks.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/worlds.hpp"
#include "wire/heap_end.hpp"

namespace tidelock::mpi::memory {
namespace {

using port::channel;

auto& blocks = *new std::map<const std::byte*, const Block*>;
std::uint64_t own_heap_used = 0;
std::uint64_t heap_end_used = 0;
auto& given_back = *new std::map<std::uint64_t, std::uint64_t>;  // starts, by their ends

Error no_memory(std::int64_t bytes) {
  return {MPI_ERR_NO_MEM, "{} bytes of memory cannot be had{}", bytes, memory_limits()};
}

// The arena is sparse and would accept any size, so ask the kernel if it would allow malloc this.
void check_plausible(std::int64_t bytes) {
  if (bytes == 0) return;
  void* trial = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (trial == MAP_FAILED) throw no_memory(bytes);
  munmap(trial, bytes);
}

std::optional<std::uint64_t> take_own(std::uint64_t pages) {
  if (!Block::has_own_room(pages)) return std::nullopt;
  return channel.mailbox->own_heap + std::exchange(own_heap_used, own_heap_used + pages);
}

std::optional<std::uint64_t> take_shared(std::uint64_t pages) {
  for (auto& [end, start] : given_back) {
    if (end - start < pages) continue;
    const std::uint64_t offset = std::exchange(start, start + pages);
    if (start == end) given_back.erase(offset + pages);
    return offset;
  }
  if (const auto first = channel.page->left_room.take(pages / page_bytes()))
    return channel.page->heaps.shared_start + *first * page_bytes();
  return channel.page->take_shared(pages);
}

void punch(std::uint64_t offset, std::size_t bytes) {
  fallocate(channel.arena, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(bytes));
}

std::uint64_t shared_heap_bytes() {
  return channel.page->heaps.end - channel.page->heaps.shared_start;
}

}  // namespace

std::size_t alignment_in(const Info& hints) {
  const auto text = hints.get("mpi_minimum_memory_alignment");
  if (!text) return 1;
  std::int64_t bytes = -1;
  const char* end = text->data() + text->size();
  if (std::from_chars(text->data(), end, bytes).ptr != end || bytes < 0 ||
      std::popcount<std::uint64_t>(bytes) > 1) {
    throw Error(MPI_ERR_INFO_VALUE, "mpi_minimum_memory_alignment is {}, and not a power of two",
                *text);
  }
  return std::max<std::size_t>(bytes, 1);
}

std::uint64_t program_mark() {
  static void* const mark = [] {
    constexpr std::int64_t kUnused = std::int64_t{1} << 45;
    const std::int64_t lead = std::random_device()() % (1 << 28) * page_bytes();
    void* page = mmap(byte_at(nullptr, kUnused + lead), 1, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    if (page == MAP_FAILED) throw no_memory(1);
    return page;
  }();
  return reinterpret_cast<std::uintptr_t>(mark);
}

std::uint64_t Block::reserve(std::int64_t bytes, Owner owner) {
  check_plausible(bytes);
  const auto offset = (owner == Owner::kThisRank ? take_own : take_shared)(whole_pages(bytes));
  if (!offset) throw no_memory(bytes);
  return *offset;
}

// Such blocks are never given back, so they leave most of the heap to windows.
std::optional<std::uint64_t> Block::reserve_spare(std::int64_t bytes) {
  const wire::Heaps& heaps = channel.page->heaps;
  if ((port::team_count() > 0 || port::is_in_ensemble()) &&
      heap_end_used + whole_pages(bytes) <= wire::bytes_at_heap_end(heaps))
    return channel.mailbox->own_heap + heaps.own_bytes - (heap_end_used += whole_pages(bytes));
  if (channel.page->shared_heap_used + bytes > shared_heap_bytes() / 4) return std::nullopt;
  return channel.page->take_shared(whole_pages(bytes));
}

bool Block::are_offsets_scarce() { return channel.page->heaps.are_offsets_scarce(); }

void Block::give_back(std::uint64_t offset, std::int64_t bytes) {
  if (bytes == 0 || !are_offsets_scarce()) return;
  const std::uint64_t end = offset + whole_pages(bytes);
  if (const auto before = given_back.extract(offset)) offset = before.mapped();
  const auto after = given_back.upper_bound(end);
  given_back[after != given_back.end() && after->second == end ? after->first : end] = offset;
}

void Block::leave_freed_room() {
  for (const auto& [end, start] : std::exchange(given_back, {})) {
    channel.page->left_room.leave((start - channel.page->heaps.shared_start) / page_bytes(),
                                  (end - start) / page_bytes());
  }
}

bool Block::has_freed_room(std::int64_t bytes) {
  return std::ranges::any_of(
      given_back, [&](const auto& room) { return room.first - room.second >= whole_pages(bytes); });
}

bool Block::has_own_room(std::size_t bytes) {
  const wire::Heaps& heaps = channel.page->heaps;
  return bytes <= heaps.own_bytes - wire::bytes_at_heap_end(heaps) - own_heap_used;
}

std::optional<std::uint64_t> Block::find(const void* address, std::int64_t bytes) {
  const auto* start = static_cast<const std::byte*>(address);
  const auto after = blocks.upper_bound(start);
  if (after == blocks.begin()) return std::nullopt;
  const Block& block = *std::prev(after)->second;
  const auto within = static_cast<std::uint64_t>(start - block.data());
  if (within + bytes > block.mapping_.size()) return std::nullopt;
  return *block.offset_ + within;
}

Block::Block(std::int64_t bytes, std::size_t alignment) {
  check_plausible(bytes);
  offset_ = take_own(whole_pages(bytes));
  map(bytes, Owner::kThisRank, alignment);
}

Block::Block(std::uint64_t offset, std::int64_t bytes, Owner owner, std::size_t alignment)
    : offset_(offset) {
  map(bytes, owner, alignment);
}

void Block::map(std::int64_t bytes, Owner owner, std::size_t alignment) {
  const std::lock_guard lock(fork_lock);
  const bool own = owner == Owner::kThisRank;
  const std::uint64_t pages = whole_pages(bytes);
  try {
    mapping_ = offset_ ? Mapping(channel.arena, *offset_, pages,
                                 own ? Mapping::Use::kOwn : Mapping::Use::kShared, alignment)
                       : Mapping::unshared(pages, alignment);
  } catch (const std::system_error&) {
    throw no_memory(bytes);
  }
  if (bytes == 0 || !offset_) return;
  if (!commit(channel.arena, *offset_, pages) ||
      (own && !withhold_from_children({data(), pages}, *offset_))) {
    mapping_ = {};
    throw no_memory(bytes);
  }
  blocks.emplace(data(), this);
  counted_ = own ? pages : 0;
  channel.mailbox->own_bytes += counted_;
}

Block::~Block() {
  const std::lock_guard lock(fork_lock);
  const Mapping mapping = std::move(mapping_);
  forget_withheld(mapping.data());
  // A forked child frees only its copy.
  if (blocks.erase(mapping.data()) == 0 || getpid() != process_ || left_to_others_) return;
  channel.mailbox->own_bytes -= counted_;
  punch(*offset_, mapping.size());
}

void Block::drop(std::byte* start, std::size_t bytes) const {
  if (offset_ && getpid() == process_) return punch(*offset_ + (start - data()), bytes);
  madvise(start, bytes, MADV_DONTNEED);
}

void Block::restore(const std::byte* start, std::size_t bytes) const {
  if (offset_ && !commit(channel.arena, *offset_ + (start - data()), bytes))
    throw no_memory(static_cast<std::int64_t>(bytes));
}

void Block::forbid(std::int64_t start, std::int64_t bytes) const {
  if (mprotect(data() + start, bytes, PROT_NONE) == 0) return;
  throw Error(MPI_ERR_NO_MEM, "the process has as many mappings as vm.max_map_count allows");
}

void Block::show_in_core_file(std::int64_t start, std::int64_t bytes) const {
  const std::size_t lead = start % page_bytes();
  if (bytes > 0) madvise(data() + start - lead, lead + bytes, MADV_DODUMP);
}

}  // namespace tidelock::mpi::memory
