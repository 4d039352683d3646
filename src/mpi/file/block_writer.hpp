// Writes blocks that have gaps between them. A gap is never written, not even with its old bytes,
// which may be another rank's by then.
#pragma once

#include <vector>

#include "base/buffer.hpp"
#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// A system call for each block is slow, so crowds of small ones go through a mapping of the file.
class BlockWriter {
 public:
  explicit BlockWriter(Storage& storage) : storage_(storage) {}

  void add(std::int64_t offset, Bytes bytes);
  // Until then, some blocks may only have been copied.
  void flush();

 private:
  struct Block {
    std::int64_t offset;
    std::size_t length;

    std::int64_t end() const { return offset + static_cast<std::int64_t>(length); }
  };

  bool store_in_mapping();

  Storage& storage_;
  std::vector<Block> blocks_;  // ascending, with some on every page
  Buffer packed_;
};

}  // namespace tidelock::mpi::file
