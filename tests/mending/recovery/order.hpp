// What a group is doing, in one word.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace ensemble {

// A serial number above one bit for each absent seat. Both a new member and one more absentee make
// the word larger, so any rank may issue an order, MPI_MAX delivers it, and the largest wins.
// A group therefore needs no election, no consensus and no collective call.
class Order {
 public:
  static constexpr int kIdle = -1;
  static constexpr std::int64_t kFinished = std::numeric_limits<std::int64_t>::max();

  Order(std::int64_t word, int members) : word_(word), cycle_(members + 1) {}

  std::int64_t word() const { return word_; }
  int member() const { return static_cast<int>((word_ >> 32) % cycle_) - 1; }
  bool has_absentees() const { return static_cast<std::uint32_t>(word_) != 0; }
  bool includes(int seat) const { return (word_ >> seat & 1) == 0; }

  std::vector<int> seats(int group_size) const {
    std::vector<int> present;
    for (int seat = 0; seat < group_size; ++seat) {
      if (includes(seat)) present.push_back(seat);
    }
    return present;
  }

  Order without(int seat) const { return {word_ | std::int64_t{1} << seat, cycle_ - 1}; }

  // The first later order that is about `next`, with every seat present.
  Order then(int next) const {
    const std::int64_t ahead = (next - member() - 1 + cycle_) % cycle_ + 1;
    return {((word_ >> 32) + ahead) << 32, cycle_ - 1};
  }

 private:
  std::int64_t word_;
  int cycle_;
};

}  // namespace ensemble
