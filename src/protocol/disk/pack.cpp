#include "protocol/disk/pack.hpp"

#include <bit>
#include <limits>

#include "protocol/disk/checksum.hpp"

namespace tidelock::protocol::disk {
namespace {

static_assert(std::endian::native == std::endian::little, "numbers are stored as they are held");

std::uint64_t table_bytes(std::uint64_t size) { return extents_in(size) * sizeof(std::uint64_t); }

// Never zero, which stands for an extent that is not stored.
std::uint64_t table_entry(Bytes extent) { return checksum(extent) | 1; }

}  // namespace

bool Location::is_sound() const {
  return size <= kLargestSegment && bytes >= table_bytes(size) &&
         bytes <= size + table_bytes(size) &&
         pack_bytes <= std::numeric_limits<std::int64_t>::max() && offset <= pack_bytes &&
         bytes <= pack_bytes - offset;
}

PackWriter::PackWriter(Files& files, const PackId& pack)
    : pack_(pack), file_(files.create(name_of(pack))) {}

void PackWriter::append(Bytes bytes) {
  if (!bytes.empty()) file_->append(bytes);
  written_ += bytes.size();
}

void PackWriter::add_extent(Bytes extent) {
  table_.push_back(extent.empty() ? 0 : table_entry(extent));
  append(extent);
}

void PackWriter::end_segment(std::uint64_t size) {
  const Bytes table = std::as_bytes(std::span(table_));
  append(table);
  segments_.push_back({.pack = pack_,
                       .offset = segment_start_,
                       .bytes = written_ - segment_start_,
                       .checksum = checksum(table),
                       .size = size});
  segment_start_ = written_;
  table_.clear();
}

std::vector<Location> PackWriter::finish() {
  file_->sync();
  for (Location& segment : segments_) segment.pack_bytes = written_;
  return std::move(segments_);
}

SegmentReader::SegmentReader(Files& files, const Location& location)
    : path_(files.path_of(name_of(location.pack))), size_(location.size) {
  if (!location.is_sound()) throw FileError(path_, FileError::kDamaged);
  file_ = files.open(name_of(location.pack));
  table_.resize(extents_in(size_));
  const MutableBytes table = std::as_writable_bytes(std::span(table_));
  const std::uint64_t table_offset = location.offset + location.bytes - table.size();
  file_->read(table_offset, table);
  std::uint64_t offset = location.offset;
  for (std::size_t i = 0; i < table_.size(); ++i) {
    offsets_.push_back(offset);
    if (!is_zeros(i)) offset += bytes_of_extent(i, size_);
  }
  if (checksum(table) != location.checksum || offset != table_offset) {
    throw FileError(path_, FileError::kDamaged);
  }
}

void SegmentReader::read(std::size_t extent, std::byte* place) {
  const MutableBytes bytes(place, bytes_of_extent(extent, size_));
  file_->read(offsets_[extent], bytes);
  if (table_entry(bytes) != table_[extent]) throw FileError(path_, FileError::kDamaged);
}

}  // namespace tidelock::protocol::disk
