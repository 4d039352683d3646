// The writes to one small part of a window, oldest first. Since the part is small, sorting out what
// they add up to is a short job with bitmaps, however large the window or long the epoch.
#pragma once

#include <array>
#include <memory>

#include "protocol/rma/batches.hpp"
#include "protocol/rma/effort.hpp"
#include "protocol/rma/range_packer.hpp"

namespace tidelock::protocol {

class Tile {
 public:
  static constexpr std::int64_t kBytes = 16 * 1024;
  using Bitmap = std::array<std::uint64_t, kBytes / 64>;  // a bit for each byte

  // One write, or what is left of several. Its blocks ascend and do not touch.
  struct Mark {
    std::uint16_t offset;
    std::uint16_t length;
    std::uint16_t count;
    std::uint16_t stride;
    BatchId batch : 62;
    bool rewritten : 1;
    bool assumed : 1;  // its holder could have stored there, which rewrites nothing

    Run run(std::int64_t base = 0) const { return {base + offset, length, count, stride}; }
  };
  static_assert(sizeof(Mark) == 16);

  bool empty() const { return marks_.empty(); }
  [[gnu::always_inline]] void prefetch(std::int64_t offset) const {
    __builtin_prefetch(overwritten_ ? static_cast<const void*>(&(*overwritten_)[offset / 64])
                                    : marks_.data() + marks_.size());
  }
  // The run's offset counts from the start of the tile.
  Effort add(const Run& run, BatchId batch, bool assumed, const Batches& batches);
  // Gives `out` the report's ranges, with `base` added to their offsets.
  Effort read(wire::ReportId report, const Batches& batches, std::int64_t base,
              RangePacker& out) const;
  void archive(Archive& io);

 private:
  // Tidying is paid for by the marks, or by the blocks, that have been added since the last time.
  static constexpr std::uint32_t kSpareMarks = 32;
  static constexpr std::uint32_t kSpareWeight = 16 * 1024;
  static constexpr std::uint32_t kMostSavedMarks = 3;

  Effort tidy(const Batches& batches, const Bitmap& later = {});
  bool is_in_order() const;

  std::vector<Mark> marks_;
  // The bytes whose last write is saved. A tile that gets many such writes notes them here, at a
  // fixed cost, and not as marks that would break the others into ever smaller pieces.
  std::unique_ptr<Bitmap> overwritten_;
  std::uint32_t saved_marks_ = 0;
  std::uint32_t weight_ = 0;
  std::uint32_t most_marks_ = kSpareMarks;
  std::uint32_t most_weight_ = kSpareWeight;
};

}  // namespace tidelock::protocol
