// A view turns a file into a stream of bytes: those of its filetype, tiled from a displacement on.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi::file {

// How a datatype lies in a file.
struct Tile {
  // Throws MPI_ERR_UNSUPPORTED_DATAREP for the few types that have no layout in external32.
  static Tile of(const Datatype& type, bool external32);

  Layout layout;
  std::int64_t size = 0;
  std::int64_t extent = 0;
};

// Throws MPI_ERR_IO unless the type's displacements are as the standard asks of a view's.
void check_order(const Datatype& type, bool may_overlap);

class View {
 public:
  // Throws for arguments that make no view.
  View(std::int64_t displacement, const Datatype& etype, const Datatype& filetype,
       std::string_view representation);

  bool empty() const { return tile_.size == 0; }
  bool external32() const { return representation == "external32"; }
  std::int64_t etype_bytes() const { return etype_bytes_; }

  // The place in the stream of an offset in etypes. Throws MPI_ERR_ARG unless `bytes` fit there.
  std::int64_t position_of(MPI_Offset etypes, std::int64_t bytes) const;
  // The file offset of an etype, and the first etype that starts at a file offset or later.
  std::int64_t offset_of(MPI_Offset etypes) const;
  MPI_Offset first_etype_from(std::int64_t offset) const;

  const std::int64_t displacement;
  const DatatypePtr etype;
  const DatatypePtr filetype;
  const std::string representation;

 private:
  friend class Walk;

  // It has the shape of a layout.
  struct Index {
    static Index of(const Layout& layout);

    // Bytes before each run or part of one repeat, and after the last.
    std::vector<std::int64_t> starts{0};
    std::vector<Index> parts;
  };

  std::int64_t etype_bytes_;
  Tile tile_;
  Index index_;
  std::int64_t length_ = 0;  // of the stream, as far as offsets cannot overflow
};

// Goes through the file offsets of a part of a view's stream. The view must outlive it.
class Walk {
 public:
  static constexpr std::int64_t kBeyond = std::int64_t{1} << 62;  // every offset

  Walk() = default;
  // `position` comes from View::position_of().
  Walk(const View& view, std::int64_t position, std::int64_t bytes);

  std::int64_t remaining() const { return remaining_; }
  bool done() const { return remaining_ == 0; }
  // These three need !done().
  std::int64_t offset() const { return run_.offset + taken_; }
  // The next blocks, or part of one, that lie below `end`, which is above offset(). They ascend.
  Run peek(std::int64_t end = kBeyond) const;
  Run next(std::int64_t end = kBeyond);

  // Ends the walk at its first byte that is not below `end`.
  void stop_at(std::int64_t end);

 private:
  void seek(std::int64_t position);
  void load_run();

  const View* view_ = nullptr;
  std::int64_t remaining_ = 0;
  const Layout* leaf_ = nullptr;
  std::int64_t leaf_end_ = 0;  // in the stream
  std::int64_t repeat_ = 0;    // of the leaf's runs
  std::int64_t shift_ = 0;     // what is added to their offsets in the first
  std::size_t index_ = 0;
  Run run_;                 // the unfinished blocks of that run
  std::int64_t taken_ = 0;  // of the first of them
};

inline std::int64_t end_of(const Run& run) {
  return run.offset + (run.count - 1) * run.stride + run.length;
}

}  // namespace tidelock::mpi::file
