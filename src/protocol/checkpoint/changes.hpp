// How one piece of a segment differs from what it was. It is found by comparing, so it is exact.
#pragma once

#include <optional>
#include <vector>

#include "wire/record.hpp"

namespace tidelock::protocol::checkpoint {

inline constexpr std::int64_t kPieceBytes = 64 * 1024;

struct Patch {
  std::uint32_t offset;  // in its piece
  std::uint32_t length;
};

// As many bytes as a piece has.
const std::byte* zeros();

// Replaces `patches`, which are those of the last piece, by some that cover every byte in which
// `now` differs from `before`.
void compare(Bytes now, const std::byte* before, std::vector<Patch>& patches);

class Changes {
 public:
  // `piece` has the new bytes of the whole piece that starts at `offset`.
  Changes(std::int64_t offset, std::span<const Patch> patches, const std::byte* piece)
      : offset_(offset), patches_(patches), data_(piece) {}

  // Takes packed changes off the front of `bytes`, unless they reach past `segment_bytes`.
  static std::optional<Changes> unpack(Bytes& bytes, std::int64_t segment_bytes);
  std::size_t packed_bytes() const;
  void pack(std::byte* place) const;

  std::int64_t offset() const { return offset_; }
  std::size_t bytes() const;
  std::size_t patches() const { return patches_.size(); }

  // Calls visit(offset in the segment, new bytes), in ascending order.
  template <class Visit>
  void for_each(Visit visit) const {
    const std::byte* next = data_;
    for (const Patch& patch : patches_) {
      visit(offset_ + patch.offset, Bytes(packed_ ? next : data_ + patch.offset, patch.length));
      next += patch.length;
    }
  }

 private:
  struct Head {
    std::int64_t offset;
    std::uint64_t patches;
  };

  std::int64_t offset_;
  std::span<const Patch> patches_;
  const std::byte* data_;
  bool packed_ = false;  // data_ has only the bytes of the patches
};

}  // namespace tidelock::protocol::checkpoint
