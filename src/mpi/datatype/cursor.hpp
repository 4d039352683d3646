// Walks the bytes of `count` items of a datatype in type-map order, a piece at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "base/ids.hpp"
#include "data/strided.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi {

// The type must outlive the cursor. Offsets count from the buffer's address, and may be negative.
class Cursor {
 public:
  // Not `= default`, with which GCC clears the object by a slow string instruction.
  Cursor() {}  // NOLINT(modernize-use-equals-default)
  // `count` has passed Datatype::bytes().
  Cursor(const Datatype& type, std::int64_t count)
      : type_(&type), remaining_(count * type.size), run_{type.true_lb, remaining_} {
    if (!type.dense && remaining_ > 0) start(count);
  }

  std::int64_t remaining() const { return remaining_; }  // packed bytes
  bool done() const { return remaining_ == 0; }

  // The next blocks: at least one byte and at most `max_bytes`. Needs !done() and max_bytes > 0.
  // A block is split only if it is longer than `max_bytes`, and then exactly there. So a multiple
  // of the element size never splits an element, but for MPI_SHORT_INT, which is two blocks.
  [[gnu::always_inline]] Run next(std::int64_t max_bytes) {
    if (!type_->dense) {
      const Run& run = position_.leaf->runs[position_.index];
      if (run_.count != 0 || run.bytes() > max_bytes) return next_scattered(max_bytes);
      const std::int64_t offset = run.offset + position_.shift;
      position_.advance(*type_);
      remaining_ -= run.bytes();
      return {offset, run.length, run.count, run.stride};
    }
    const Run piece{run_.offset, std::min(max_bytes, remaining_)};
    run_.offset += piece.length;
    remaining_ -= piece.length;
    return piece;
  }

  // These copy until the span or the data ends, and return the number of bytes copied.
  std::size_t pack(const void* base, MutableBytes out) {
    if (done() || out.empty()) return 0;
    if (!type_->dense) return pack_scattered(base, out);
    const Run run = next(std::ssize(out));
    gather(out.data(), base, run);
    return static_cast<std::size_t>(run.length);
  }
  std::size_t unpack(void* base, Bytes in) {
    if (done() || in.empty()) return 0;
    if (!type_->dense) return unpack_scattered(base, in);
    const Run run = next(std::ssize(in));
    scatter(base, run, in.data());
    return static_cast<std::size_t>(run.length);
  }

 private:
  // A run of a leaf of the layout, in one of its repeats.
  struct Position {
    const Layout* leaf = nullptr;
    std::int64_t number = 0;  // of the leaf, counted over all items
    std::int64_t repeat = 0;
    std::size_t index = 0;
    std::int64_t shift = 0;  // what the item and the repeat add to the run's offset

    void advance(const Datatype& type);
    void enter_leaf(const Datatype& type);
  };

  std::size_t pack_scattered(const void* base, MutableBytes out);
  std::size_t unpack_scattered(void* base, Bytes in);
  template <class Copy>
  std::size_t walk(std::int64_t limit, Copy copy);
  void start(std::int64_t count);
  void load_next_run();
  Run next_scattered(std::int64_t max_bytes);

  const Datatype* type_ = nullptr;
  std::int64_t remaining_ = 0;
  Run run_;                 // the blocks of the current run that are not finished
  std::int64_t taken_ = 0;  // bytes already taken from the first of them
  Position position_;       // of the run after it
};

inline void Cursor::Position::advance(const Datatype& type) {
  if (++index < leaf->runs.size()) return;
  index = 0;
  if (++repeat < leaf->repeats) {
    shift += leaf->period;
    return;
  }
  repeat = 0;
  ++number;
  enter_leaf(type);
}

inline void Cursor::Position::enter_leaf(const Datatype& type) {
  const Layout::Leaf found = type.layout.leaf(number, type.extent);
  leaf = found.layout;
  shift = found.shift;
}

// Copies between two typed buffers until either ends. Returns the number of bytes copied.
std::int64_t copy_typed(void* to, const Datatype& to_type, std::int64_t to_count, const void* from,
                        const Datatype& from_type, std::int64_t from_count);

}  // namespace tidelock::mpi
