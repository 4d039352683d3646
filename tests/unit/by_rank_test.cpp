#include "mpi/port/by_rank.hpp"

#include <gtest/gtest.h>

namespace tidelock::mpi::port {
namespace {

TEST(ByRank, ItsFirstEntryMayBeFarAboveLaterOnes) {
  ByRank<Rank> table;
  for (const Rank rank : {2'000'000U, 1'999'990U, 70U, 2'000'100U}) table.get(rank, rank);
  for (const Rank rank : {2'000'000U, 1'999'990U, 70U, 2'000'100U}) EXPECT_EQ(table[rank], rank);
  EXPECT_EQ(table.find(3), nullptr);
}

TEST(ByRank, AnEntryStaysInPlaceWhileOthersComeAndGo) {
  ByRank<int> table;
  const int* kept = &table.get(3, 30);
  for (const Rank rank : {4U, 64U, 100'000U}) {
    EXPECT_EQ(table.find(rank), nullptr);
    EXPECT_EQ(table.get(rank, 7), 7);
    table.erase(rank);
    EXPECT_EQ(table.find(rank), nullptr);
    EXPECT_EQ(table[rank], 0);
  }
  table.erase(kMostRanks - 1);
  EXPECT_EQ(table.find(3), kept);
  EXPECT_EQ(*kept, 30);
}

}  // namespace
}  // namespace tidelock::mpi::port
