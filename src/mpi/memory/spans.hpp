// Hands out whole pages from a few large Blocks. Pages that are given back serve later requests of
// any size, since a new page of the arena costs far more than a used one.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "mpi/memory/heap.hpp"

namespace tidelock::mpi::memory {

class Spans {
 public:
  // `bytes` is a multiple of the page size, and not 0. Throws MPI_ERR_NO_MEM.
  std::byte* take(std::size_t bytes, std::size_t alignment);
  // Returns false unless take() has returned `start`, and it is still taken.
  bool give_back(const std::byte* start);
  // Returns free memory to the system, the oldest first, until at most `bytes` are left.
  void keep_at_most(std::size_t bytes);

 private:
  // No two free ones of a Block touch.
  struct Span {
    std::shared_ptr<const Block> block;
    std::size_t bytes = 0;
    bool is_free = false;
    std::size_t kept = 0;                    // of a free one: its later bytes take no memory
    std::list<std::byte*>::iterator by_age;  // if it keeps any
  };
  using Place = std::map<std::byte*, Span, std::less<>>::iterator;

  static bool is_whole(const Span& span) { return std::cmp_equal(span.bytes, span.block->size()); }
  void shed(Place place, std::size_t bytes);
  Place add_block(std::size_t bytes, std::size_t alignment);
  Place split(Place place, std::size_t bytes);
  void join_next(Place place);
  void mark_free(Place place);
  void mark_taken(Place place);

  std::map<std::byte*, Span, std::less<>> spans_;
  std::set<std::pair<std::size_t, std::byte*>> by_size_;  // the free ones
  std::set<std::pair<std::size_t, std::byte*>> by_kept_;  // the same
  std::list<std::byte*> by_age_;                          // those that keep memory, oldest first
  std::size_t kept_ = 0;
  std::size_t block_bytes_ = 0;
};

}  // namespace tidelock::mpi::memory
