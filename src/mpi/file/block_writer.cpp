#include "mpi/file/block_writer.hpp"

#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/memory_limits.hpp"
#include "data/strided.hpp"

namespace tidelock::mpi::file {
namespace {

// Mapping a page costs about as much as a write or two, so it pays once blocks share their pages.
constexpr std::int64_t kWidestStep = 2048;
constexpr std::size_t kFewestMapped = 16;
constexpr std::int64_t kWidestMapping = 1 << 20;

}  // namespace

void BlockWriter::add(std::int64_t offset, Bytes bytes) {
  if (bytes.empty()) return;
  const bool small = storage_.is_local() && std::ssize(bytes) < kWidestStep;
  if (!blocks_.empty() &&
      (!small || offset < blocks_.back().end() || offset - blocks_.back().offset > kWidestStep ||
       offset - blocks_.front().offset > kWidestMapping)) {
    flush();
  }
  if (!small) return storage_.write(offset, bytes);
  blocks_.push_back({offset, bytes.size()});
  copy_block(packed_.extend(bytes.size()), bytes.data(), std::ssize(bytes));
}

void BlockWriter::flush() {
  if (blocks_.size() < kFewestMapped || !store_in_mapping()) {
    const std::byte* next = packed_.view().data();
    for (const Block& block : blocks_) {
      storage_.write(block.offset, {std::exchange(next, next + block.length), block.length});
    }
  }
  blocks_.clear();
  packed_.clear();
}

// The kernel does the copying, so that a full disk is a failure and not SIGBUS. Ordinary writes
// then follow, and give the cause.
bool BlockWriter::store_in_mapping() {
  // A mapping cannot extend a file.
  storage_.write(blocks_.back().offset, packed_.view().last(blocks_.back().length));
  const auto start = static_cast<std::int64_t>(blocks_.front().offset & -page_bytes());
  const std::size_t size = blocks_.back().end() - start;
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, storage_.fd(), start);
  if (mapping == MAP_FAILED) return false;
  madvise(mapping, size, MADV_DONTFORK);        // it would keep the file, and its locks, open
  madvise(mapping, size, MADV_POPULATE_WRITE);  // cheaper than a fault for each page

  std::array<iovec, IOV_MAX> places;
  iovec source{const_cast<std::byte*>(packed_.view().data()), 0};
  bool whole = true;
  for (std::size_t done = 0; whole && done < blocks_.size(); done += places.size()) {
    const std::size_t count = std::min(places.size(), blocks_.size() - done);
    source = {static_cast<std::byte*>(source.iov_base) + source.iov_len, 0};
    for (std::size_t i = 0; i < count; ++i) {
      const Block& block = blocks_[done + i];
      places[i] = {byte_at(mapping, block.offset - start), block.length};
      source.iov_len += block.length;
    }
    whole = std::cmp_equal(process_vm_readv(getpid(), places.data(), count, &source, 1, 0),
                           source.iov_len);
  }
  munmap(mapping, size);
  return whole;
}

}  // namespace tidelock::mpi::file
