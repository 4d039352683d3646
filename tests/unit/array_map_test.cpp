// Tables of arrays, which are the word of a rank.
#include "protocol/checkpoint/array_map.hpp"

#include <gtest/gtest.h>

#include "wire/array_table.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

bool is_taken(const std::vector<Run>& table) {
  std::span<const Run> rest = table;
  return ArrayMap().take_item(rest);
}

TEST(ArrayMap, RefusesTablesThatMakeNoSense) {
  using wire::repeat_mark;
  const tidelock::Run word{64, 8};
  EXPECT_TRUE(is_taken({repeat_mark(1, 5, -8), word}));
  EXPECT_FALSE(is_taken({repeat_mark(2, 5, 8), word}));
  EXPECT_FALSE(is_taken({repeat_mark(-1, 5, 8), word}));
  EXPECT_FALSE(is_taken({repeat_mark(0, 5, 8), word}));
  EXPECT_FALSE(is_taken({repeat_mark(1, 0, 8), word}));
  EXPECT_FALSE(is_taken({repeat_mark(1, INT64_MAX, 0), word}));
  EXPECT_FALSE(is_taken({repeat_mark(1, 5, INT64_MAX), word}));
  EXPECT_FALSE(is_taken({repeat_mark(2, 5, 8), wire::arena_mark(0), word}));
  std::vector<tidelock::Run> deep;
  for (int inside = 100'000; inside > 0; --inside) deep.push_back(repeat_mark(inside, 1, 0));
  deep.push_back(word);
  EXPECT_FALSE(is_taken(deep));
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
