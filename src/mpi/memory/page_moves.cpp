#include "mpi/memory/page_moves.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <new>

#include "base/memory_limits.hpp"
#include "data/strided.hpp"
#include "mpi/memory/forks.hpp"
#include "mpi/memory/sleepers.hpp"

namespace tidelock::mpi::memory {
namespace {

std::size_t size_of(const Extent& pages) { return pages.end - pages.start; }
std::byte* start_of(const Extent& pages) {
  return byte_at(nullptr, static_cast<std::int64_t>(pages.start));
}

std::byte* map(std::size_t bytes, int protection, int flags, int file = -1,
               std::uint64_t offset = 0) {
  void* start = mmap(nullptr, bytes, protection, flags, file, static_cast<off_t>(offset));
  return start == MAP_FAILED ? nullptr : static_cast<std::byte*>(start);
}

std::byte* map_private(std::size_t bytes) {
  return map(bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
}

// Unlike mmap, this checks the process's limits before it unmaps what is there.
bool replace(const Extent& pages, std::byte* with) {
  const std::size_t bytes = size_of(pages);
  return mprotect(with, bytes, pages.protection) == 0 &&
         mremap(with, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, start_of(pages)) != MAP_FAILED;
}

// If realloc could grow the mapping, it would run on into other parts of the arena. Advice for the
// first page alone makes two mappings of it, which mremap refuses to grow, so realloc copies.
void forbid_growth(const Extent& pages) { madvise(start_of(pages), page_bytes(), MADV_RANDOM); }

// Replaces `pages` with the mapping `fresh`, a step at a time. Returns how many bytes it replaced.
template <class Step>
std::size_t in_steps(const Extent& pages, std::byte* fresh, Step step) {
  if (fresh == nullptr) return 0;
  std::size_t done = 0;
  while (done < size_of(pages)) {
    Extent part = pages;
    part.start += done;
    part.offset += done;
    part.end = std::min(pages.end, part.start + kMoveBytes - part.offset % kMoveBytes);
    Placement placement(start_of(part), size_of(part));
    if (!step(part, fresh + done, placement)) {
      munmap(fresh + done, size_of(pages) - done);
      break;
    }
    placement.restore();
    done += size_of(part);
  }
  return done;
}

// Calls visit(bytes from the start, length) for each stretch that is not a hole in the arena.
template <class Visit>
bool for_each_stretch(int arena, const Extent& pages, Visit visit) {
  const auto first = static_cast<off_t>(pages.offset);
  const auto end = static_cast<off_t>(pages.offset + size_of(pages));
  for (off_t hole = first; hole < end;) {
    const off_t data = lseek(arena, hole, SEEK_DATA);
    if (data < 0) return errno == ENXIO;
    if (data >= end) break;
    hole = std::min(lseek(arena, data, SEEK_HOLE), end);
    if (hole < 0 || !visit(data - first, hole - data)) return false;
  }
  return true;
}

// Faults pages in, as a read or a write of each would. Other threads may be writing to them.
[[gnu::no_sanitize_address]] bool populate(std::byte* start, std::size_t bytes, int advice) {
  if (madvise(start, bytes, advice) == 0) return true;
  if (errno != EINVAL) return false;
  for (std::size_t at = 0; at < bytes; at += page_bytes()) {  // before Linux 5.14
    auto* byte = reinterpret_cast<volatile char*>(start + at);
    advice == MADV_POPULATE_READ ? __atomic_load_n(byte, __ATOMIC_RELAXED)
                                 : __atomic_fetch_or(byte, 0, __ATOMIC_SEQ_CST);
  }
  return true;
}

bool copy_from_arena(int arena, const Extent& pages, std::byte* to) {
  return for_each_stretch(arena, pages, [&](off_t at, off_t bytes) {
    madvise(to + at, bytes, MADV_POPULATE_WRITE);  // cheaper than a fault for each page
    for (const off_t end = at + bytes; at < end; at += bytes) {  // one call reads under 2 GiB
      bytes = pread(arena, to + at, end - at, static_cast<off_t>(pages.offset) + at);
      if (bytes <= 0) return false;
    }
    return true;
  });
}

// This and the raw system call below keep a sanitizer from objecting to the bytes between objects.
[[gnu::no_sanitize_address]] bool is_zero(const std::byte* page) {
  using Word [[gnu::may_alias]] = std::uint64_t;
  const auto* word = reinterpret_cast<const Word*>(page);
  for (const Word* end = word + page_bytes() / sizeof(Word); word != end; word += 4) {
    if ((word[0] | word[1] | word[2] | word[3]) != 0) return false;
  }
  return true;
}

// Leaves holes where the program has yet to touch, so that its first touch still places the page.
bool copy_to_arena(int arena, const Extent& pages, std::byte* mapped, const Placement& placement) {
  const std::byte* from = start_of(pages);
  const auto is_used = [&](std::size_t at) {  // one that is swapped out does not count as touched
    return placement.was_touched(at / page_bytes()) || !is_zero(from + at);
  };
  for (std::size_t at = 0; at < size_of(pages); at += page_bytes()) {
    const std::size_t first = at;
    while (at < size_of(pages) && is_used(at)) at += page_bytes();
    const auto bytes = static_cast<ssize_t>(at - first);
    if (bytes == 0) continue;
    if (syscall(SYS_pwrite64, arena, from + first, bytes, pages.offset + first) != bytes) {
      return false;
    }
    populate(mapped + first, bytes, MADV_POPULATE_READ);
  }
  return true;
}

}  // namespace

void punch(int arena, const Extent& pages) {
  fallocate(arena, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(pages.offset),
            static_cast<off_t>(size_of(pages)));
}

std::size_t move_to_arena(int arena, const Extent& pages) {
  std::byte* fresh = map(size_of(pages), pages.protection, MAP_SHARED, arena, pages.offset);
  const auto step = [&](const Extent& part, std::byte* with, const Placement& placement) {
    if (!withhold_from_children(with, size_of(part))) return false;
    if (commit(arena, part.offset, size_of(part)) && copy_to_arena(arena, part, with, placement) &&
        replace(part, with))
      return true;
    punch(arena, part);
    return false;
  };
  const std::size_t moved = in_steps(pages, fresh, step);
  if (moved > 0) forbid_growth(pages);
  return moved;
}

bool move_to_private(int arena, const Extent& pages) {
  const auto step = [&](const Extent& part, std::byte* with, const Placement&) {
    if (!copy_from_arena(arena, part, with) || !replace(part, with)) return false;
    punch(arena, part);
    return true;
  };
  return in_steps(pages, map_private(size_of(pages)), step) == size_of(pages);
}

bool move_to_private_atomically(int arena, const Extent& pages) {
  if (!sleepers_can_be_woken(pages)) return false;
  // The file's pages may go only once the process has its own copy of each. It takes one of every
  // hole too: touching that later would make a page in the file, which munmap does not free.
  const auto step = [&](const Extent& part, std::byte* with, const Placement&) {
    if (!replace(part, with)) return false;
    if ((part.protection & PROT_WRITE) != 0 &&
        populate(start_of(part), size_of(part), MADV_POPULATE_WRITE)) {
      punch(arena, part);
    }
    return true;
  };
  std::byte* fresh = map(size_of(pages), pages.protection, MAP_PRIVATE, arena, pages.offset);
  const std::size_t moved = in_steps(pages, fresh, step);
  wake_sleepers(arena, pages);
  if (moved != size_of(pages)) return false;
  forbid_growth(pages);
  return true;
}

struct Snapshots::Header {
  Header* next;
  Extent pages;

  std::byte* copy() { return byte_at(this, static_cast<std::int64_t>(page_bytes())); }
};

bool Snapshots::add(int arena, const Extent& pages) {
  std::byte* room = map_private(page_bytes() + size_of(pages));
  if (room == nullptr) return false;
  first_ = new (room) Header{first_, pages};
  return copy_from_arena(arena, pages, first_->copy());
}

bool Snapshots::install() {
  while (Header* header = first_) {
    if (!replace(header->pages, header->copy())) return false;
    first_ = header->next;
    munmap(header, page_bytes());
  }
  return true;
}

void Snapshots::discard() {
  while (Header* header = first_) {
    first_ = header->next;
    munmap(header, page_bytes() + size_of(header->pages));
  }
}

}  // namespace tidelock::mpi::memory
