#include "mpi/file/view.hpp"

#include <algorithm>
#include <cstdlib>

#include "mpi/datatype/external32.hpp"

namespace tidelock::mpi::file {
namespace {

// Bounds each of the three terms of an offset: displacement, tiles, and the place in a tile.
constexpr std::int64_t kFar = Walk::kBeyond / 4;

// Programs written for ROMIO may say "NATIVE".
std::string in_lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';  // whatever the locale
  }
  return lower;
}

// Whether its displacements count items, and not bytes.
bool is_portable(const Datatype& type) {
  switch (type.recipe.combiner) {
    case MPI_COMBINER_HVECTOR:
    case MPI_COMBINER_HINDEXED:
    case MPI_COMBINER_HINDEXED_BLOCK:
    case MPI_COMBINER_STRUCT:
    case MPI_COMBINER_RESIZED:
      return false;
    default:
      return std::ranges::all_of(type.recipe.types, [](auto& part) { return is_portable(*part); });
  }
}

// Where a place in an array of `basic` lies in external32, which has no padding.
std::int64_t external_offset(const Datatype& basic, std::int64_t offset) {
  const std::int64_t item = external32_size(basic);
  const std::int64_t within = offset % basic.extent;
  const std::int64_t start = offset / basic.extent * item;
  if (within == 0) return start;
  return start + (within < basic.true_extent ? external32_size(*basic.parts[0].type) : item);
}

void move_to_external32(Layout& layout, const Datatype& basic) {
  const auto moved = [&](std::int64_t offset) { return external_offset(basic, offset); };
  layout.period = moved(layout.period);
  for (Layout& part : layout.parts) move_to_external32(part, basic);
  for (Run& run : layout.runs) {
    const std::int64_t start = moved(run.offset);
    run = {start, moved(run.offset + run.length) - start, run.count,
           run.count > 1 ? moved(run.offset + run.stride) - start : 0};
  }
}

std::int64_t first_offset(const Layout& layout) {
  return layout.parts.empty() ? layout.runs[0].offset : first_offset(layout.parts[0]);
}

// The layout may begin at `least` or later. Returns the same for whatever follows it.
std::int64_t check_order_from(std::int64_t least, const Layout& layout, bool may_overlap) {
  const auto require = [&](bool in_order) {
    if (in_order) return;
    throw Error(MPI_ERR_IO, "a view's types cannot have negative or falling displacements{}",
                may_overlap ? "" : ", or overlap in a file that is open to write");
  };
  for (const Layout& part : layout.parts) least = check_order_from(least, part, may_overlap);
  for (const Run& run : layout.runs) {
    const std::int64_t step = may_overlap ? 0 : run.length;
    require(run.offset >= least && (run.count == 1 || run.stride >= step));
    least = run.offset + (run.count - 1) * run.stride + step;
  }
  require(layout.repeats == 1 || first_offset(layout) + layout.period >= least);
  return least + (layout.repeats - 1) * layout.period;
}

}  // namespace

Tile Tile::of(const Datatype& type, bool external32) {
  Tile tile{type.layout, type.size, type.extent};
  if (!external32 || type.size == 0) return tile;
  tile.size = external32_size(type);
  if (type.predefined) return {{{{0, tile.size}}}, tile.size, tile.size};
  if (!is_portable(type)) {
    if (tile.size == type.size) return tile;
    throw Error(MPI_ERR_UNSUPPORTED_DATAREP,
                "external32 cannot lay out longs or wide characters at displacements in bytes");
  }
  const auto moved = [&](std::int64_t offset) { return external_offset(*type.basic, offset); };
  if (moved(type.basic->extent) == type.basic->extent) return tile;
  tile.extent = moved(tile.extent);
  move_to_external32(tile.layout, *type.basic);
  return tile;
}

void check_order(const Datatype& type, bool may_overlap) {
  if (!type.layout.empty()) check_order_from(0, type.layout, may_overlap);
}

View::Index View::Index::of(const Layout& layout) {
  Index index;
  const auto add = [&](std::int64_t bytes) { index.starts.push_back(index.starts.back() + bytes); };
  for (const Run& run : layout.runs) add(run.bytes());
  for (const Layout& part : layout.parts) {
    add(index.parts.emplace_back(of(part)).starts.back() * part.repeats);
  }
  return index;
}

View::View(std::int64_t displacement, const Datatype& etype, const Datatype& filetype,
           std::string_view representation)
    : displacement(displacement),
      etype(etype.share()),
      filetype(filetype.share()),
      representation(in_lower_case(representation)),
      etype_bytes_(external32() ? external32_size(etype) : etype.size),
      tile_(Tile::of(filetype, external32())) {
  if (this->representation != "native" && this->representation != "internal" && !external32()) {
    throw Error(MPI_ERR_UNSUPPORTED_DATAREP, "there is no data representation '{}'",
                representation);
  }
  if (displacement < 0 || displacement > kFar) {
    throw Error(MPI_ERR_ARG, "a view cannot start at byte {}", displacement);
  }
  if (empty()) return;
  if (etype_bytes_ == 0 || tile_.size % etype_bytes_ != 0) {
    throw Error(MPI_ERR_TYPE, "a filetype of {} bytes is not made of etypes of {}", tile_.size,
                etype_bytes_);
  }
  if (tile_.extent < 0 || std::max(tile_.extent, tile_.size) > kFar ||
      filetype.true_lb + filetype.true_extent > kFar) {
    throw Error(MPI_ERR_TYPE, "the filetype reaches outside any file");
  }
  const std::int64_t tiles = kFar / std::max(tile_.extent, tile_.size);
  length_ = tiles * tile_.size;
  if (tile_.layout.single_run()) {
    if (const auto all = fold(tile_.layout.runs[0], tiles, tile_.extent))
      tile_ = {{{*all}}, length_};
  }
  index_ = Index::of(tile_.layout);
}

std::int64_t View::position_of(MPI_Offset etypes, std::int64_t bytes) const {
  if (etypes >= 0 && empty()) return 0;
  if (etypes < 0 || bytes > length_ || etypes > (length_ - bytes) / etype_bytes_) {
    throw Error(MPI_ERR_ARG, "{} bytes at offset {} lie outside any file", bytes, etypes);
  }
  return etypes * etype_bytes_;
}

std::int64_t View::offset_of(MPI_Offset etypes) const {
  const std::int64_t position = position_of(etypes, 1);
  return empty() ? displacement : Walk(*this, position, 1).offset();
}

MPI_Offset View::first_etype_from(std::int64_t offset) const {
  MPI_Offset low = 0;
  for (MPI_Offset high = empty() ? 0 : length_ / etype_bytes_; low < high;) {
    const MPI_Offset middle = low + (high - low) / 2;
    if (offset_of(middle) < offset) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

Walk::Walk(const View& view, std::int64_t position, std::int64_t bytes)
    : view_(&view), remaining_(bytes) {
  if (!done()) seek(position);
}

void Walk::seek(std::int64_t position) {
  const Tile& tile = view_->tile_;
  const View::Index* index = &view_->index_;
  leaf_ = &tile.layout;
  shift_ = view_->displacement + position / tile.size * tile.extent;
  std::int64_t within = position % tile.size;
  while (true) {
    const std::vector<std::int64_t>& starts = index->starts;
    leaf_end_ = position - within + starts.back() * leaf_->repeats;
    repeat_ = within / starts.back();
    within %= starts.back();
    index_ = std::ranges::upper_bound(starts, within) - starts.begin() - 1;
    within -= starts[index_];
    if (leaf_->parts.empty()) break;
    shift_ += repeat_ * leaf_->period;
    leaf_ = &leaf_->parts[index_];
    index = &index->parts[index_];
  }
  load_run();
  if (within == 0) return;
  run_.offset += within / run_.length * run_.stride;
  run_.count -= within / run_.length;
  taken_ = within % run_.length;
}

void Walk::load_run() {
  run_ = leaf_->runs[index_];
  run_.offset += shift_ + repeat_ * leaf_->period;
}

Run Walk::peek(std::int64_t end) const {
  const std::int64_t room = std::min(remaining_, end - offset());
  if (taken_ > 0 || run_.length > room) return {offset(), std::min(run_.length - taken_, room)};
  if (run_.count == 1 || run_.stride <= 0) return {run_.offset, run_.length};
  const std::int64_t below_end = (end - run_.length - run_.offset) / run_.stride + 1;
  return {run_.offset, run_.length, std::min({run_.count, remaining_ / run_.length, below_end}),
          run_.stride};
}

Run Walk::next(std::int64_t end) {
  const Run piece = peek(end);
  remaining_ -= piece.bytes();
  taken_ += piece.length;
  if (taken_ < run_.length || done()) return piece;
  taken_ = 0;
  run_.offset += piece.count * run_.stride;
  run_.count -= piece.count;
  if (run_.count > 0) return piece;
  if (++index_ == leaf_->runs.size()) {
    index_ = 0;
    ++repeat_;
  }
  repeat_ < leaf_->repeats ? load_run() : seek(leaf_end_);
  return piece;
}

void Walk::stop_at(std::int64_t end) {
  Walk rest = *this;
  while (!rest.done() && rest.offset() < end) rest.next(end);
  remaining_ -= rest.remaining_;
}

}  // namespace tidelock::mpi::file
