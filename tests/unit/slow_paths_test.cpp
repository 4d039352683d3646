// When a machine is named for its paths, and when that is withdrawn.
#include <gtest/gtest.h>

#include "protocol/health/cores.hpp"
#include "protocol/health/judge.hpp"
#include "protocol/health/load_test.hpp"
#include "protocol/health/paths.hpp"

namespace tidelock::protocol::health {
namespace {

constexpr Thousandths kOnePacket = 13;  // what a lost heartbeat adds, in a job of three machines

bool is_slow_after(Judge& judge, int periods, Thousandths own, Thousandths typical,
                   std::uint32_t missed, const CoreReading& cores = {}) {
  const Vitals other{.loss = typical, .loss_on_better_half = typical};
  for (int period = 0; period < periods; ++period) {
    judge.end_period({.own = {.loss = own, .loss_on_better_half = own},
                      .others = {other, other},
                      .paths = {.quickest = {1}, .missed = missed, .received = 50 - missed},
                      .is_swamped = cores.is_swamped()});
  }
  return static_cast<bool>(judge.slowness());
}

TEST(StrayLossTest, ElsewhereItHidesNoHeavyLoss) {
  Judge judge;
  EXPECT_FALSE(is_slow_after(judge, 10, 80, 2 * kOnePacket, 5));
  EXPECT_FALSE(is_slow_after(judge, 10, 170, 80, 5));
  EXPECT_TRUE(is_slow_after(judge, 1, 170, 2 * kOnePacket, 5));
}

TEST(StrayLossTest, NamesAMachineOnlyIfItLasts) {
  Judge judge;
  EXPECT_FALSE(is_slow_after(judge, 5, 2 * kOnePacket, 0, 2));
  EXPECT_FALSE(is_slow_after(judge, 7, 3 * kOnePacket, 0, 2));
  EXPECT_TRUE(is_slow_after(judge, 1, 3 * kOnePacket, 0, 2));
}

TEST(StrayLossTest, KeepsNoMachineNamed) {
  Judge judge;
  EXPECT_TRUE(is_slow_after(judge, 6, 200, 0, 5));
  EXPECT_TRUE(is_slow_after(judge, 10, 2 * kOnePacket, 0, 1));
  EXPECT_FALSE(is_slow_after(judge, 4, kOnePacket, 0, 1));
}

// The first reading is of a real machine that ran eight whole teams of 16, and lost 38%.
TEST(HeavyLossTest, NamesNoMachineWhoseOwnRanksSwampItsCores) {
  const auto is_named = [](double used, double waiting) {
    Judge judge;
    return is_slow_after(judge, 10, 380, 0, 19,
                         {.core_count = 2, .used = used, .running = used, .waiting = waiting});
  };
  EXPECT_FALSE(is_named(1.7, 52));
  EXPECT_TRUE(is_named(1.7, 6));
  EXPECT_TRUE(is_named(0.5, 52));
}

TEST(StrayLossTest, IsNotMadeOfPacketsThatOvertakeEachOther) {
  const auto loss_if = [](bool is_lost) {
    Paths sender;
    Paths receiver;
    sender.set_neighbours({1});
    receiver.set_neighbours({0});
    for (Time now = 1s; now < 5s; now += 40ms) {
      const Preface first = sender.preface(1, {}, now).value_or(Preface{});
      receiver.receive(0, sender.preface(1, {}, now + 20ms).value_or(Preface{}), now + 21ms);
      if (!is_lost) receiver.receive(0, first, now + 22ms);
    }
    return receiver.end_period({0}).loss;
  };
  EXPECT_LE(loss_if(false), kOnePacket);
  EXPECT_GT(loss_if(true), 450);
}

TEST(ThinLinkTest, ToOneNeighbourGetsOneBurstOfALoadTest) {
  LoadTest test;
  test.start(0s);
  std::array<std::size_t, 2> packets{};  // to each neighbour, of which the first answers none
  for (Time now = 0s; now < 60s; now += 20ms) {
    for (std::size_t left = test.tick(now); left > 0; --left) {
      ++packets[test.turn() % 2];
      if (test.turn() % 2 == 1) test.receive(test.packet(now), now + 1ms);
    }
  }
  EXPECT_EQ(packets[0], 4U);
  EXPECT_GT(packets[1], 400U);
}

TEST(ThinLinkTest, IsNotTakenForALateOne) {
  Judge judge;
  Evidence evidence{.own = {.round_trip_us = 146'000, .peak_kbit = 900'000},
                    .others = std::vector<Vitals>(4, {.round_trip_us = 90}),
                    .paths = {.quickest = {1, 2}},
                    .kbit = 35'000};  // since the fault began within this period
  judge.end_period(evidence);
  evidence.kbit = 4800;
  evidence.failed_load_test = true;
  for (int period = 0; period < 6; ++period) judge.end_period(evidence);
  EXPECT_EQ(judge.slowness(), (Slowness{Slowness::Cause::kBandwidth, 4800}));
}

TEST(SlowPaths, AMachineThatLosesContactIsNotGoodAgainForThat) {
  for (const bool lacks_contact : {true, false}) {
    Judge judge;
    for (int period = 0; period < 10; ++period) {
      judge.end_period({.own = {.round_trip_us = 900'000},
                        .others = std::vector(4, Vitals{.round_trip_us = 200})});
    }
    ASSERT_TRUE(judge.slowness());
    for (int period = 0; period < 30; ++period) judge.end_period({.lacks_contact = lacks_contact});
    EXPECT_EQ(static_cast<bool>(judge.slowness()), lacks_contact);
  }
}

}  // namespace
}  // namespace tidelock::protocol::health
