// A copy of one segment, and the draft of the next, which leaves it untouched until it is settled.
#pragma once

#include "base/buffer.hpp"
#include "protocol/checkpoint/changes.hpp"
#include "protocol/checkpoint/post.hpp"
#include "protocol/rma/effort.hpp"

namespace tidelock::protocol::checkpoint {

inline constexpr std::int64_t kExtentBytes = 2 << 20;  // a huge page

struct Image {
  std::int64_t size = 0;
  std::vector<Block> extents;  // null for one that has only ever been zeros

  // From `offset` to the end of its piece.
  const std::byte* at(std::int64_t offset) const {
    const auto index = static_cast<std::size_t>(offset / kExtentBytes);
    return index < extents.size() && extents[index] ? extents[index].get() + offset % kExtentBytes
                                                    : zeros();
  }
};

// An extent that seems to have changed throughout, or is on its way to disk, is written afresh, and
// later takes the old one's place. Other changes are logged, and later applied. So a draft costs
// about what has changed.
class Draft {
 public:
  // `base` is null to start from zeros. Otherwise it must stay as it is until merge().
  Draft(std::int64_t size, const Image* base);
  // One that is finished already.
  explicit Draft(Image whole) : base_(nullptr), fresh_(std::move(whole)), reached_(size()) {}

  std::int64_t size() const { return fresh_.size; }
  const std::byte* before(std::int64_t offset) const {
    return base_ == nullptr ? zeros() : base_->at(offset);
  }
  // The first byte that it may yet take changes for.
  std::int64_t reached() const { return reached_; }

  // Takes a piece at or after reached(). Returns false, and takes none of it, if memory is short.
  bool add(const Changes& changes, Host& host, Effort& allowance);
  // The piece at `offset`, which is before reached(), as the finished copy will have it.
  const std::byte* piece(std::int64_t offset, Buffer& spare);
  void finish();
  // Before any change is added: none will be logged, so that share() can be used.
  void write_afresh() { may_log_ = false; }
  // The finished copy, in blocks that then stay as they are.
  Image share() const;

  // Makes `image`, which is the base if there is one, the finished copy. Returns whether it has.
  bool merge(Image& image, Effort& allowance);

 private:
  struct Page {
    Block block;
    std::int64_t size = 0;
    std::int64_t used = 0;
  };

  std::int64_t extent_end(std::int64_t offset) const;
  void fill_to(std::int64_t offset);
  bool keep(const Changes& changes, Host& host, Effort& allowance);
  bool log(const Changes& changes, Host& host);

  const Image* base_;
  Image fresh_;
  std::int64_t reached_ = 0;
  std::optional<std::int64_t> filled_;  // how far the last fresh extent is written, unless wholly
  bool may_log_ = true;
  std::vector<Page> log_;
  std::vector<Changes> logged_;  // in those pages, in ascending order
};

Effort effort_of(const Changes& changes);

}  // namespace tidelock::protocol::checkpoint
