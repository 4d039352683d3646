#include "protocol/checkpoint/image.hpp"

#include "base/invariant.hpp"
#include "data/strided.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Entry = Image::Entry;
using Page = Image::Page;

constexpr Effort kPerPieceCompared = 6000;
constexpr std::int64_t kLeastLiveEighths = 7;  // of a page that a merge leaves alone

void patch_piece(const Changes& changes, std::byte* piece) {
  changes.for_each([&](std::int64_t at, Bytes bytes) {
    copy_block(piece + (at - changes.offset()), bytes.data(), std::ssize(bytes));
  });
}

std::int64_t aligned(std::size_t bytes) { return static_cast<std::int64_t>((bytes + 7) & ~7UL); }

// Takes that many bytes of the last page, or else of a new one with about `page_bytes`.
std::byte* make_room(std::vector<Page>& pages, std::size_t bytes, std::int64_t page_bytes,
                     const Allocate& allocate) {
  if (pages.empty() || pages.back().used + static_cast<std::int64_t>(bytes) > pages.back().size) {
    const std::int64_t size =
        std::max(std::min(page_bytes, kExtentBytes), static_cast<std::int64_t>(bytes));
    Block block = allocate(size);
    if (!block) return nullptr;
    pages.push_back({std::move(block), size});
  }
  Page& last = pages.back();
  return last.block.get() + std::exchange(last.used, last.used + aligned(bytes));
}

// Returns false, and changes nothing, if memory is short.
bool store(Image& image, Entry& entry, Bytes bytes, std::int64_t page_bytes,
           const Allocate& allocate) {
  if (!bytes.empty()) {
    std::byte* place = make_room(image.pages, bytes.size(), page_bytes, allocate);
    if (place == nullptr) return false;
    std::memcpy(place, bytes.data(), bytes.size());
    entry.page = static_cast<std::uint32_t>(image.pages.size() - 1);
    entry.offset = static_cast<std::uint32_t>(place - image.pages.back().block.get());
  }
  entry.length = static_cast<std::uint32_t>(bytes.size());
  return true;
}

std::vector<std::int64_t> live_bytes(const Image& image) {
  std::vector<std::int64_t> live(image.pages.size());
  for (const Entry& entry : image.entries) {
    if (entry.length != 0) live[entry.page] += aligned(entry.length);
  }
  return live;
}

void drop_unused_pages(Image& image) {
  const std::vector<std::int64_t> live = live_bytes(image);
  std::vector<std::uint32_t> numbers(live.size());
  std::vector<Page> kept;
  for (std::size_t i = 0; i < live.size(); ++i) {
    numbers[i] = static_cast<std::uint32_t>(kept.size());
    if (live[i] != 0) kept.push_back(std::move(image.pages[i]));
  }
  image.pages = std::move(kept);
  for (Entry& entry : image.entries) entry.page = entry.length == 0 ? 0 : numbers[entry.page];
}

}  // namespace

Effort effort_of(const Changes& changes) {
  return static_cast<Effort>(changes.bytes() / 8 + changes.patches() * 20);
}

const std::byte* patched(const Coded& piece, std::size_t length, const Changes& changes,
                         Buffer& spare, Effort& allowance) {
  const std::byte* plain = piece.decode(length, spare, allowance);
  if (plain == nullptr) return nullptr;
  if (!piece.is_compressed()) {
    spare.resize(length);
    std::memcpy(spare.data(), plain, length);
  }
  patch_piece(changes, spare.data());
  return spare.data();
}

Draft::Draft(std::int64_t size, const Image* base, bool is_frugal)
    : base_(base),
      fresh_{size, std::vector<Entry>((size + kPieceBytes - 1) / kPieceBytes)},
      encoder_(is_frugal) {
  invariant(base == nullptr || base->size == size, "a draft has the size of its base");
}

Outcome Draft::add(std::int64_t offset, Bytes live, const Allocate& allocate, Effort& allowance) {
  thread_local Buffer spare;
  allowance -= kPerPieceCompared;
  const Coded old = before(offset);
  const std::byte* plain =
      old.is_far_from(live) ? nullptr : old.decode(live.size(), spare, allowance);
  bool is_dense = true;
  if (plain != nullptr) {
    compare(live, plain, patches_);
    const Changes changes(offset, patches_, live.data());
    if (patches_.empty() || may_log(changes)) return log(changes, allocate, allowance);
    is_dense = 2 * changes.bytes() > live.size();
  }
  allowance -= std::ssize(live) / 8;
  return add(offset, encoder_.encode(live, allowance), allocate, is_dense);
}

Outcome Draft::add(const Changes& changes, const Allocate& allocate, Effort& allowance) {
  if (may_log(changes)) return log(changes, allocate, allowance);
  thread_local Buffer spare;
  const std::int64_t offset = changes.offset();
  const std::size_t length = fresh_.length_at(offset);
  const std::byte* plain = patched(before(offset), length, changes, spare, allowance);
  if (plain == nullptr) return Outcome::kFault;
  return add(offset, encoder_.encode({plain, length}, allowance), allocate, false);
}

// The pages grow, so that a few changes take little memory. The last is about as long as the rest
// of the segment will need, if that goes on as it began.
Outcome Draft::add(std::int64_t offset, const Coded& piece, const Allocate& allocate,
                   bool is_dense) {
  invariant(offset >= reached_ && offset < size(), "a draft takes its pieces in order");
  const std::int64_t end = offset + fresh_.length_at(offset);
  const std::int64_t bytes = std::ssize(piece.bytes);
  const double rate = static_cast<double>(stored_ + bytes) / static_cast<double>(end);
  const auto rest =
      static_cast<std::int64_t>(std::min(rate * 1.05, 1.0) * static_cast<double>(size() - end));
  Entry& entry = fresh_.entries[offset / kPieceBytes];
  if (!store(fresh_, entry, piece.bytes, bytes + std::min(rest, 3 * stored_), allocate))
    return Outcome::kNoMemory;
  entry.code = piece.code;
  entry.is_set = true;
  entry.is_dense = is_dense;
  stored_ += bytes;
  if (claim) claim->use(bytes);
  reached_ = end;
  return Outcome::kNone;
}

// A page that is captured, or being written to disk, has a second owner and must stay as it is.
bool Draft::may_log(const Changes& changes) const {
  const Coded old = before(changes.offset());
  return may_log_ && old.code == Code::kPlain && 2 * changes.bytes() <= old.bytes.size() &&
         base_->pages[base_->entry(changes.offset()).page].block.use_count() == 1;
}

Outcome Draft::log(const Changes& changes, const Allocate& allocate, Effort& allowance) {
  invariant(changes.offset() >= reached_, "a draft takes its pieces in order");
  if (changes.patches() != 0) {
    allowance -= effort_of(changes);
    const std::size_t bytes = changes.packed_bytes();
    const std::int64_t last = log_.empty() ? 0 : log_.back().size;
    std::byte* place = make_room(log_, bytes, 4 * std::max(last, aligned(bytes)), allocate);
    if (place == nullptr) return Outcome::kNoMemory;
    changes.pack(place);
    logged_bytes_ += aligned(bytes);
    if (claim) claim->use(aligned(bytes));
    Bytes packed(place, bytes);
    logged_.push_back(Changes::unpack(packed, size()).value());
  }
  reached_ = changes.offset() + fresh_.length_at(changes.offset());
  return Outcome::kNone;
}

Draft Draft::fresh_start() const {
  Draft other(size(), base_, is_frugal());
  other.may_log_ = may_log_;
  return other;
}

void Draft::finish() {
  reached_ = size();
  if (claim) claim->use_up();
}

Coded Draft::at(std::int64_t offset) const {
  invariant(offset < reached_, "a draft gives only pieces that it has passed");
  return base_ == nullptr || fresh_.entry(offset).is_set ? fresh_.at(offset) : base_->at(offset);
}

const Changes* Draft::logged(std::int64_t offset) const {
  const auto found = std::ranges::lower_bound(logged_, offset, {}, &Changes::offset);
  return found == logged_.end() || found->offset() != offset ? nullptr : &*found;
}

Image Draft::share() const {
  invariant(logged_.empty() && reached_ == size(), "a shared draft is finished, and has no log");
  Image whole = fresh_;
  if (base_ == nullptr) return whole;
  whole.pages.insert(whole.pages.end(), base_->pages.begin(), base_->pages.end());
  for (std::size_t i = 0; i < whole.entries.size(); ++i) {
    if (whole.entries[i].is_set) continue;
    whole.entries[i] = base_->entries[i];
    whole.entries[i].page += static_cast<std::uint32_t>(fresh_.pages.size());
  }
  drop_unused_pages(whole);
  return whole;
}

bool Draft::merge(Image& image, const Allocate& allocate, Effort& allowance) {
  for (; !logged_.empty(); logged_.pop_back()) {
    if (allowance <= 0) return false;
    patch_piece(logged_.back(), image.bytes_of(image.entry(logged_.back().offset())));
    allowance -= effort_of(logged_.back());
  }
  if (!std::exchange(is_merged_, true)) {
    image = share();
    fresh_ = {.size = image.size};
    log_.clear();
    choose_pages_to_empty(image);
  }
  while (all_to_move_ > 0) {
    if (allowance <= 0) return false;
    move_piece(image, allocate, allowance);
  }
  if (next_entry_ != 0) drop_unused_pages(image);
  return true;
}

void Draft::choose_pages_to_empty(const Image& image) {
  to_move_ = live_bytes(image);
  for (std::size_t i = 0; i < to_move_.size(); ++i) {
    if (8 * to_move_[i] >= kLeastLiveEighths * image.pages[i].size) to_move_[i] = 0;
    all_to_move_ += to_move_[i];
  }
}

// With no memory for that, the rest stay where they are.
void Draft::move_piece(Image& image, const Allocate& allocate, Effort& allowance) {
  if (next_entry_ == 0) image.pages.emplace_back();  // so that no shared page is added to
  Entry& entry = image.entries[next_entry_++];
  --allowance;
  const std::uint32_t from = entry.page;
  if (entry.length == 0 || to_move_[from] == 0) return;
  if (!store(image, entry, {image.bytes_of(entry), entry.length}, all_to_move_, allocate)) {
    all_to_move_ = 0;
    return;
  }
  allowance -= entry.length / 8;
  all_to_move_ -= aligned(entry.length);
  if ((to_move_[from] -= aligned(entry.length)) == 0) image.pages[from] = {};
}

}  // namespace tidelock::protocol::checkpoint
