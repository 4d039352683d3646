// Where each byte of a segment lies in its rank's memory. It takes no memory for each element.
#pragma once

#include <span>
#include <vector>

#include "data/run.hpp"

namespace tidelock::protocol::checkpoint {

// The addresses of some packed bytes.
struct Places {
  // Of a run's first block among those bytes, and from each block to the next.
  struct Packing {
    std::int64_t at = 0;
    std::int64_t step = 0;
  };

  void add(const Run& run, const Packing& packing);
  // Makes `count` copies of those from `first` on.
  void repeat(std::size_t first, std::int64_t count, std::int64_t stride, std::int64_t step);

  // Then each field of a struct is one run, and the runs are not in the order of the packed bytes.
  bool is_by_field = false;
  std::vector<Run> runs;
  std::vector<Packing> packings;  // of each, if it is by field
};

// `count` copies of its items, `stride` bytes apart.
class ArrayMap {
 public:
  // Takes one item off the front of a table: see wire/array_table.hpp. False if it makes no sense.
  bool take_item(std::span<const Run>& table, int depth = 0);

  std::int64_t bytes() const { return count_ * starts_.back(); }
  std::int64_t blocks() const { return count_ * blocks_; }
  // These two are about the packed bytes of the first copy.
  std::size_t item_at(std::int64_t offset) const;
  Stretch bytes_of(std::size_t item) const { return {starts_[item], starts_[item + 1]}; }

  // Adds the places of these bytes, which count as packed from `at` on.
  void find(const Stretch& bytes, Places& found, std::int64_t at = 0, std::int64_t shift = 0) const;

 private:
  void find_in_one(const Stretch& bytes, Places& found, std::int64_t at, std::int64_t shift) const;

  std::int64_t count_ = 1;
  std::int64_t stride_ = 0;
  std::int64_t blocks_ = 0;
  std::vector<Run> items_;               // the offset of a repeat's mark is its index in `repeats_`
  std::vector<std::int64_t> starts_{0};  // of each item, and then their end
  std::vector<ArrayMap> repeats_;
};

}  // namespace tidelock::protocol::checkpoint
