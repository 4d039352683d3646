// A set of ranks or machines, in one bit for each id up to its highest that is not erased.
#pragma once

#include "base/sparse_table.hpp"

namespace tidelock {

class IdSet {
 public:
  bool contains(std::uint32_t id) const {
    return id / kBits < words_.size() && (words_[id / kBits] >> id % kBits & 1) != 0;
  }
  std::uint32_t size() const { return size_; }  // with the erased

  // Returns whether it is new.
  bool insert(std::uint32_t id) {
    if (contains(id)) return false;
    words_.skip_to(id / kBits + 1);
    words_[id / kBits] |= std::uint64_t{1} << id % kBits;
    ++size_;
    return true;
  }

  // It may then contain any of the gap's ids or not.
  void erase(const Erasure& erased) {
    const std::uint32_t first = (erased.gap_first + kBits - 1) / kBits;
    const std::uint32_t end = erased.gap_end / kBits;
    if (first >= end) return;
    const std::uint32_t near = std::clamp(erased.first / kBits, first, end);
    words_.erase({near, std::clamp(erased.end / kBits, near, end), first, end});
  }

 private:
  static constexpr std::uint32_t kBits = 64;

  SparseTable<std::uint64_t> words_;
  std::uint32_t size_ = 0;
};

}  // namespace tidelock
