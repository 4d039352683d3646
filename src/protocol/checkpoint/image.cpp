#include "protocol/checkpoint/image.hpp"

#include "base/invariant.hpp"
#include "data/strided.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// A block that is captured, or being written to disk, has a second owner and must stay as it is.
bool is_sole(const Block& block) { return block.use_count() == 1; }

void patch_piece(const Changes& changes, std::byte* piece) {
  changes.for_each([&](std::int64_t at, Bytes bytes) {
    copy_block(piece + (at - changes.offset()), bytes.data(), std::ssize(bytes));
  });
}

}  // namespace

Effort effort_of(const Changes& changes) {
  return static_cast<Effort>(changes.bytes() / 8 + changes.patches() * 20);
}

Draft::Draft(std::int64_t size, const Image* base)
    : base_(base), fresh_{size, std::vector<Block>((size + kExtentBytes - 1) / kExtentBytes)} {
  invariant(base == nullptr || base->size == size, "a draft has the size of its base");
}

std::int64_t Draft::extent_end(std::int64_t offset) const {
  return std::min((offset / kExtentBytes + 1) * kExtentBytes, size());
}

// Gives the last fresh extent its unchanged bytes, as far as `offset`.
void Draft::fill_to(std::int64_t offset) {
  while (filled_ && *filled_ < offset) {
    const std::int64_t start = *filled_;
    const std::int64_t end = std::min({offset, size(), (start / kPieceBytes + 1) * kPieceBytes});
    std::memcpy(fresh_.extents[start / kExtentBytes].get() + start % kExtentBytes, before(start),
                end - start);
    filled_ = end == extent_end(start) ? std::nullopt : std::optional(end);
  }
}

bool Draft::add(const Changes& changes, Host& host, Effort& allowance) {
  const std::int64_t offset = changes.offset();
  invariant(offset >= reached_ && offset < size(), "a draft takes its pieces in order");
  if (changes.patches() != 0 && !keep(changes, host, allowance)) return false;
  reached_ = std::min(offset + kPieceBytes, size());
  return true;
}

const std::byte* Draft::piece(std::int64_t offset, Buffer& spare) {
  invariant(offset < reached_, "a draft gives only pieces that it has passed");
  const std::int64_t end = std::min(offset + kPieceBytes, size());
  if (fresh_.extents[offset / kExtentBytes]) {
    fill_to(end);
    return fresh_.at(offset);
  }
  const auto changes = std::ranges::lower_bound(logged_, offset, {}, &Changes::offset);
  if (changes == logged_.end() || changes->offset() != offset) return before(offset);
  spare.resize(kPieceBytes);
  std::memcpy(spare.data(), before(offset), end - offset);
  patch_piece(*changes, spare.data());
  return spare.data();
}

bool Draft::keep(const Changes& changes, Host& host, Effort& allowance) {
  const std::int64_t offset = changes.offset();
  allowance -= effort_of(changes);
  const std::int64_t index = offset / kExtentBytes;
  Block& extent = fresh_.extents[index];
  if (!extent) {
    const std::int64_t start = index * kExtentBytes;
    const bool dense = offset == start && std::cmp_greater(2 * changes.bytes(),
                                                           std::min(kPieceBytes, size() - offset));
    if (may_log_ && !dense && base_ != nullptr && is_sole(base_->extents[index])) {
      return log(changes, host);
    }
    fill_to(start);
    extent = host.allocate(extent_end(start) - start);
    if (!extent) return false;
    filled_ = start;
  }
  changes.for_each([&](std::int64_t at, Bytes bytes) {
    fill_to(at);
    copy_block(extent.get() + at % kExtentBytes, bytes.data(), std::ssize(bytes));
    const std::int64_t end = at + std::ssize(bytes);
    filled_ = end == extent_end(at) ? std::nullopt : std::optional(end);
  });
  return true;
}

bool Draft::log(const Changes& changes, Host& host) {
  const auto bytes = static_cast<std::int64_t>(changes.packed_bytes());
  if (log_.empty() || log_.back().used + bytes > log_.back().size) {
    // The pages grow, so that a few changes take little memory.
    const std::int64_t last = log_.empty() ? 0 : log_.back().size;
    const std::int64_t size = std::min(std::max(4 * last, 4 * bytes), kExtentBytes);
    Block block = host.allocate(size);
    if (!block) return false;
    log_.push_back({std::move(block), size});
  }
  std::byte* place = log_.back().block.get() + log_.back().used;
  changes.pack(place);
  log_.back().used += bytes;
  Bytes packed(place, bytes);
  logged_.push_back(Changes::unpack(packed, size()).value());
  return true;
}

void Draft::finish() {
  fill_to(size());
  reached_ = size();
}

Image Draft::share() const {
  invariant(logged_.empty() && reached_ == size(), "a shared draft is finished, and has no log");
  Image whole = fresh_;
  for (std::size_t i = 0; base_ != nullptr && i < whole.extents.size(); ++i) {
    if (!whole.extents[i]) whole.extents[i] = base_->extents[i];
  }
  return whole;
}

bool Draft::merge(Image& image, Effort& allowance) {
  for (; !logged_.empty(); logged_.pop_back()) {
    if (allowance <= 0) return false;
    const std::int64_t offset = logged_.back().offset();
    patch_piece(logged_.back(), image.extents[offset / kExtentBytes].get() + offset % kExtentBytes);
    allowance -= effort_of(logged_.back());
  }
  for (std::size_t i = 0; base_ != nullptr && i < image.extents.size(); ++i) {
    if (!fresh_.extents[i]) fresh_.extents[i] = std::move(image.extents[i]);
  }
  image = std::exchange(fresh_, {});
  return true;
}

}  // namespace tidelock::protocol::checkpoint
