// A copy of one segment, and the draft of the next, which leaves it untouched until it is settled.
#pragma once

#include "protocol/checkpoint/changes.hpp"
#include "protocol/checkpoint/codec.hpp"
#include "protocol/checkpoint/post.hpp"
#include "protocol/checkpoint/room.hpp"

namespace tidelock::protocol::checkpoint {

inline constexpr std::int64_t kExtentBytes = 2 << 20;  // a huge page

// Null if memory is short.
using Allocate = std::function<Block(std::size_t bytes)>;

// Its coded pieces lie one after another in pages. Copies of it share those.
struct Image {
  struct Page {
    Block block;
    std::int64_t size = 0;
    std::int64_t used = 0;
  };
  struct Entry {
    std::uint32_t page = 0;
    std::uint32_t offset = 0;
    std::uint32_t length = 0;
    Code code = Code::kZeros;
    bool is_set = false;    // in a draft, which otherwise has the piece of its base
    bool is_dense = false;  // much of it differs from the piece before it
  };

  std::int64_t length_at(std::int64_t offset) const { return std::min(kPieceBytes, size - offset); }
  const Entry& entry(std::int64_t offset) const { return entries[offset / kPieceBytes]; }
  std::byte* bytes_of(const Entry& entry) const {
    return entry.length == 0 ? nullptr : pages[entry.page].block.get() + entry.offset;
  }
  // The piece that starts there.
  Coded at(std::int64_t offset) const {
    return {entry(offset).code, {bytes_of(entry(offset)), entry(offset).length}};
  }

  std::int64_t size = 0;
  std::vector<Entry> entries;  // one for each piece
  std::vector<Page> pages;
};

// A piece that has changed is coded afresh, and later takes the old one's place. But a few changes
// to a plain piece are logged, and later applied. So a draft costs about what has changed.
class Draft {
 public:
  // `base` is null to start from zeros. Otherwise it must stay as it is until merge().
  Draft(std::int64_t size, const Image* base, bool is_frugal = false);
  // One that is finished already.
  explicit Draft(Image whole) : base_(nullptr), fresh_(std::move(whole)), reached_(size()) {}

  std::int64_t size() const { return fresh_.size; }
  // The first byte that it may yet take a piece for.
  std::int64_t reached() const { return reached_; }

  // These three take a piece at or after reached(), and return kNone. Otherwise they take none of
  // it. The first takes its bytes from a window, which may change meanwhile.
  Outcome add(std::int64_t offset, Bytes live, const Allocate& allocate, Effort& allowance);
  Outcome add(const Changes& changes, const Allocate& allocate, Effort& allowance);
  Outcome add(std::int64_t offset, const Coded& piece, const Allocate& allocate,
              bool is_dense = true);

  // These three are about a piece before reached(). It is at(), with logged() applied to it.
  Coded at(std::int64_t offset) const;
  const Changes* logged(std::int64_t offset) const;
  bool is_dense(std::int64_t offset) const { return fresh_.entry(offset).is_dense; }

  bool is_frugal() const { return encoder_.is_frugal(); }
  // One that would take the same pieces in the same way.
  Draft fresh_start() const;
  // The bytes that its pieces and its log take.
  std::int64_t stored() const { return stored_ + logged_bytes_; }

  void finish();
  // Before any change is added: none will be logged, so that share() can be used.
  void write_afresh() { may_log_ = false; }
  // The finished copy, in pages that then stay as they are.
  Image share() const;

  std::shared_ptr<Claim> claim;  // if any. It shrinks as the draft grows

  // Makes `image`, which is the base if there is one, the finished copy. Returns whether it has.
  bool merge(Image& image, const Allocate& allocate, Effort& allowance);

 private:
  Coded before(std::int64_t offset) const { return base_ == nullptr ? Coded{} : base_->at(offset); }
  bool may_log(const Changes& changes) const;
  Outcome log(const Changes& changes, const Allocate& allocate, Effort& allowance);
  void choose_pages_to_empty(const Image& image);
  void move_piece(Image& image, const Allocate& allocate, Effort& allowance);

  const Image* base_;
  Image fresh_;
  Encoder encoder_;
  std::vector<Patch> patches_;
  std::int64_t reached_ = 0;
  std::int64_t stored_ = 0;  // bytes in the fresh pages
  std::int64_t logged_bytes_ = 0;
  bool may_log_ = true;
  std::vector<Image::Page> log_;
  std::vector<Changes> logged_;  // in those pages, in ascending order

  // The last part of a merge frees pages that have mostly been replaced.
  bool is_merged_ = false;
  std::vector<std::int64_t> to_move_;  // bytes, by page
  std::int64_t all_to_move_ = 0;
  std::size_t next_entry_ = 0;
};

Effort effort_of(const Changes& changes);
// A plain copy of the piece, with the changes. Null if the piece is damaged.
const std::byte* patched(const Coded& piece, std::size_t length, const Changes& changes,
                         Buffer& spare, Effort& allowance);

}  // namespace tidelock::protocol::checkpoint
