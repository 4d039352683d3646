// What the algorithms work on: packed bytes, their division among members, and a way to fold them.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <memory>

#include "base/ids.hpp"
#include "data/join.hpp"
#include "mpi/collective/collective.hpp"
#include "mpi/collective/shape/grouping.hpp"

namespace tidelock::mpi::collective {

// Where each member's block starts. Offsets ascend, and the one after the last is the total.
using Offsets = std::function<std::size_t(int member)>;

inline Offsets equal_blocks(std::size_t block_bytes) {
  return [block_bytes](int member) { return block_bytes * member; };
}

// Shares whole items evenly among the first `sharers` members. Any others get nothing.
inline Offsets shared_among(int sharers, std::size_t bytes, std::size_t item_bytes) {
  const std::size_t items = bytes / item_bytes;
  return [=](int member) { return std::min(member, sharers) * items / sharers * item_bytes; };
}

// The blocks of members [first, last), in a buffer that starts with the block of member `base`.
template <class Span>
Span blocks_in(Span buffer, const Offsets& offsets, int first, int last, int base = 0) {
  const std::size_t start = offsets(first);
  return buffer.subspan(start - offsets(base), offsets(last) - start);
}

// What is left of a block after `done` bytes, up to `most`.
template <class Span>
Span portion(Span block, std::size_t done, std::size_t most) {
  const Span rest = block.subspan(std::min(done, block.size()));
  return rest.first(std::min(most, rest.size()));
}

// The two are the same bytes or do not overlap.
inline void copy_bytes(MutableBytes to, Bytes from) {
  if (!from.empty() && to.data() != from.data()) std::memcpy(to.data(), from.data(), from.size());
}

// An operator. Its operands always stand in the order of their ranks.
struct Fold {
  Combine combine;
  std::size_t item_bytes = 0;  // data may be cut only at multiples of this
  Grouping grouping{};
  Joiner joiner = nullptr;  // if there is one, in place of `combine`

  // The operands are as long as `out`, which may be `right`, and with a joiner also `left`.
  void join(MutableBytes out, const std::byte* left, const std::byte* right) const {
    if (out.empty()) return;
    if (joiner != nullptr) return joiner(out.data(), left, right, out.size());
    copy_bytes(out, {right, out.size()});
    combine(out, {left, out.size()});
  }
};

// Uninitialized working memory.
class Scratch {
 public:
  explicit Scratch(std::size_t size)
      : memory_(size == 0 ? nullptr : std::make_unique_for_overwrite<std::byte[]>(size)),
        size_(size) {}

  MutableBytes bytes() const { return {memory_.get(), size_}; }
  MutableBytes piece(std::size_t index, std::size_t size) const {
    return bytes().subspan(index * size, size);
  }

 private:
  std::unique_ptr<std::byte[]> memory_;
  std::size_t size_;
};

}  // namespace tidelock::mpi::collective
