#include "protocol/ensemble/holds.hpp"

#include <gtest/gtest.h>

#include <array>

#include "protocol/cluster/news.hpp"

namespace tidelock::protocol::ensemble {
namespace {

constexpr std::uint32_t kStop = order_after(0, Hold::kStopped);
constexpr std::uint32_t kSpare = order_after(kStop, Hold::kSpared);
constexpr std::uint32_t kResume = order_after(kSpare, Hold::kResumed);

TEST(Holds, ASparedMemberWaitsButIsNotStopped) {
  Holds holds;
  holds.take(1, kStop);
  EXPECT_TRUE(holds.is_held(1) && holds.must_stop(1));
  EXPECT_FALSE(holds.is_held(0) || holds.must_stop(0));
  holds.take(1, kSpare);
  EXPECT_TRUE(holds.is_held(1) && !holds.must_stop(1));
}

TEST(Holds, OnlyTheLastOrderCountsAndIsKeptHoweverTheyArrive) {
  std::array orders{kStop, kSpare, kResume};
  do {
    Holds holds;
    cluster::News news(1);
    for (const std::uint32_t order : orders) {
      holds.take(1, order);
      news.add({cluster::NewsItem::Kind::kMemberOrder, 1, 0, order});
    }
    EXPECT_FALSE(holds.is_held(1));
    ASSERT_EQ(news.kept(), 1U);
    EXPECT_EQ(news.next_batch(0).items.at(0).version, kResume);
  } while (std::ranges::next_permutation(orders).found);
}

}  // namespace
}  // namespace tidelock::protocol::ensemble
