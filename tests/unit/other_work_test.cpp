// What a machine takes for other work, and when it is named for that.
#include <gtest/gtest.h>

#include "protocol/health/cores.hpp"
#include "protocol/health/judge.hpp"

namespace tidelock::protocol::health {
namespace {

// This machine uses a fifth of its one core, which is always busy.
Thousandths other_work_beside(const Vitals& neighbour, bool knows_all) {
  Vitals own;
  describe_cores({.kernel = 1, .cores = 1, .ranks = 4, .busy = {1}, .used = 0.2}, {neighbour},
                 knows_all, own);
  return own.other_work;
}

TEST(OtherWorkTest, CountsOnAHostOfItsOwn) {
  EXPECT_NEAR(other_work_beside({.cores = 1, .kernel = 2, .core_percent = 80}, false), 800, 1);
}

TEST(OtherWorkTest, LeavesOutWhatTheJobUsesOnTheSameCore) {
  EXPECT_NEAR(other_work_beside({.cores = 1, .kernel = 1, .core_percent = 50}, true), 300, 1);
  EXPECT_NEAR(other_work_beside({.cores = 2, .kernel = 1, .core_percent = 50}, true), 800, 1);
}

TEST(OtherWorkTest, IsNotBlamedWhereUnheardMachinesMayShareTheCore) {
  EXPECT_EQ(other_work_beside({.cores = 2, .kernel = 1}, false), 0);
}

bool is_named(Thousandths other_work, std::uint32_t kbit, int busy_neighbours = 8) {
  const Vitals own{.peak_kbit = kbit, .core_percent = 80, .other_work = other_work};
  std::vector<Vitals> others(busy_neighbours,
                             {.peak_kbit = kbit, .core_percent = 80, .other_work = 220});
  others.resize(8, {.peak_kbit = kbit, .core_percent = 5, .other_work = 40});
  Judge judge;
  for (int period = 0; period < 10; ++period) {
    judge.end_period({.own = own, .others = others, .paths = {}, .kbit = kbit, .is_held_up = true});
  }
  return static_cast<bool>(judge.slowness());
}

TEST(OtherWorkTest, AllowsForThePacketsOfHeavyTraffic) {
  EXPECT_FALSE(is_named(590, 800'000));
  EXPECT_FALSE(is_named(590, 800'000, 2));
  EXPECT_FALSE(is_named(590, 800'000, 0));
  EXPECT_TRUE(is_named(800, 800'000, 0));
  EXPECT_TRUE(is_named(750, 800'000));
  EXPECT_TRUE(is_named(590, 1000));
}

// A virtual machine that has been at full work, like its neighbours.
class BusyMachineTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kPeakKbit = 400'000;

  bool is_slow_after(int periods, Thousandths own, Thousandths typical, std::uint32_t kbit) {
    const auto vitals = [](Thousandths other_work) {
      return Vitals{.peak_kbit = kPeakKbit, .core_percent = 40, .other_work = other_work};
    };
    for (int period = 0; period < periods; ++period) {
      judge_.end_period({.own = vitals(own),
                         .others = std::vector(8, vitals(typical)),
                         .paths = {},
                         .kbit = kbit,
                         .is_held_up = true});
    }
    return static_cast<bool>(judge_.slowness());
  }

 private:
  Judge judge_;
};

TEST_F(BusyMachineTest, ItsPacketsAreAllowedForWhenItsTrafficHasFallen) {
  EXPECT_FALSE(is_slow_after(20, 650, 260, kPeakKbit / 3));
  EXPECT_TRUE(is_slow_after(6, 950, 260, kPeakKbit / 20));
}

TEST_F(BusyMachineTest, ItsPacketsAreAllowedForWhenItsNeighboursRunOutOfWork) {
  EXPECT_FALSE(is_slow_after(20, 250, 250, kPeakKbit));
  EXPECT_FALSE(is_slow_after(20, 700, 50, kPeakKbit / 2));
}

TEST_F(BusyMachineTest, NothingIsAllowedWherePacketsHaveCostNothing) {
  EXPECT_FALSE(is_slow_after(20, 10, 10, kPeakKbit));
  EXPECT_TRUE(is_slow_after(6, 550, 10, kPeakKbit));
}

TEST_F(BusyMachineTest, EachNamingAtWorkLastsTwiceAsLong) {
  for (const int periods : {8, 16, 32}) {
    EXPECT_TRUE(is_slow_after(6, 900, 250, kPeakKbit / 4));
    EXPECT_TRUE(is_slow_after(periods - 1, 50, 250, 0));
    EXPECT_FALSE(is_slow_after(1, 50, 250, 0));
  }
}

}  // namespace
}  // namespace tidelock::protocol::health
