// The room that ranks leave to later ones.
#include "wire/left_room.hpp"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace tidelock::wire {
namespace {

TEST(LeftRoom, JoinsNeighboursAndGivesTheShortestThatFits) {
  LeftRoom room{};
  room.leave(0, 4), room.leave(6, 8), room.leave(4, 2), room.leave(20, 3);
  EXPECT_EQ(room.take(15), std::nullopt);
  EXPECT_EQ(room.take(3), 20);
  EXPECT_EQ(room.take(13), 0);
  EXPECT_EQ(room.take(1), 13);
  EXPECT_EQ(room.take(1), std::nullopt);
}

TEST(LeftRoom, GivesNoPageTwiceAndLosesNone) {
  constexpr std::size_t kPages = 64;
  LeftRoom room{};
  std::array<std::atomic<bool>, kPages> is_taken{};
  room.leave(0, kPages);
  const auto use = [&](std::uint64_t pages) {
    for (int round = 0; round < 2000; ++round) {
      const auto first = room.take(pages);
      if (!first) continue;
      for (std::uint64_t i = 0; i < pages; ++i)
        ASSERT_FALSE(is_taken.at(*first + i).exchange(true));
      for (std::uint64_t i = 0; i < pages; ++i) is_taken[*first + i] = false;
      room.leave(*first, pages);
    }
  };
  std::vector<std::jthread> ranks;
  for (const std::uint64_t pages : {1, 2, 5, 9}) ranks.emplace_back(use, pages);
  ranks.clear();
  std::size_t left = 0;
  while (room.take(1)) ++left;
  EXPECT_EQ(left, kPages);
}

}  // namespace
}  // namespace tidelock::wire
