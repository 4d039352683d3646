// A pack is a file of segments, which is written once and never changed. Only the catalog says what
// they are. docs/internals/checkpoint-format.md describes the bytes, and every release must read
// them.
#pragma once

#include "protocol/disk/files.hpp"
#include "protocol/disk/names.hpp"

namespace tidelock::protocol::disk {

inline constexpr std::uint64_t kExtentBytes = 2 << 20;
inline constexpr std::uint64_t kLargestSegment = std::uint64_t{1} << 42;

// Where one segment is stored.
struct Location {
  PackId pack;
  std::uint64_t pack_bytes = 0;  // of the whole file
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;     // from there: the extents that are stored, and then their table
  std::uint64_t checksum = 0;  // of that table
  std::uint64_t size = 0;      // of the segment

  bool is_sound() const;
  bool operator==(const Location&) const = default;
};
static_assert(sizeof(Location) == 56);

constexpr std::size_t extents_in(std::uint64_t size) {
  return (size + kExtentBytes - 1) / kExtentBytes;
}

constexpr std::size_t bytes_of_extent(std::size_t index, std::uint64_t size) {
  return std::min(kExtentBytes, size - index * kExtentBytes);
}

class PackWriter {
 public:
  PackWriter(Files& files, const PackId& pack);

  // Each extent of a segment in turn, and then its end. An empty extent stands for zeros.
  void add_extent(Bytes extent);
  void end_segment(std::uint64_t size);
  // Syncs the file, but not its name. Returns the segments in the order in which they ended.
  std::vector<Location> finish();

 private:
  void append(Bytes bytes);

  const PackId pack_;
  std::unique_ptr<Files::Output> file_;
  std::uint64_t written_ = 0;
  std::uint64_t segment_start_ = 0;
  std::vector<std::uint64_t> table_;
  std::vector<Location> segments_;
};

// It gives no byte that fails its checksum, but throws FileError.
class SegmentReader {
 public:
  SegmentReader(Files& files, const Location& location);

  bool is_zeros(std::size_t extent) const { return table_[extent] == 0; }
  // One that is not zeros, into bytes_of_extent() of space.
  void read(std::size_t extent, std::byte* place);

  // Calls visit(bytes) for each extent in turn, with none for one of zeros.
  template <class Visit>
  void for_each_extent(Visit visit) {
    std::vector<std::byte> bytes;
    for (std::size_t i = 0; i < table_.size(); ++i) {
      bytes.resize(is_zeros(i) ? 0 : bytes_of_extent(i, size_));
      if (!is_zeros(i)) read(i, bytes.data());
      visit(Bytes(bytes));
    }
  }

 private:
  const std::string path_;
  const std::uint64_t size_;
  std::unique_ptr<Files::Input> file_;
  std::vector<std::uint64_t> table_;
  std::vector<std::uint64_t> offsets_;
};

}  // namespace tidelock::protocol::disk
