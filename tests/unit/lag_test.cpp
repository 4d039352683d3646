// When a machine that is not sick is named, so that its teams move.
#include <gtest/gtest.h>

#include "protocol/health/cores.hpp"
#include "protocol/health/judge.hpp"

namespace tidelock::protocol::health {
namespace {

Evidence with_other_work(Thousandths own, Thousandths typical = 0) {
  return {.own = {.core_percent = 50, .other_work = own},
          .others = std::vector(8, Vitals{.core_percent = 50, .other_work = typical}),
          .paths = {},
          .wants_all_cores = true,
          .bytes_to_move = 1 << 20};
}

// Or 0, if that does not happen within an hour.
int periods_until(Judge& judge, bool is_named, const std::vector<Evidence>& in_turn) {
  for (int period = 0; period < 3600; ++period) {
    judge.end_period(in_turn[period % in_turn.size()]);
    if (static_cast<bool>(judge.slowness()) == is_named) return period + 1;
  }
  return 0;
}

int periods_to_name(const std::vector<Evidence>& in_turn) {
  Judge judge;
  return periods_until(judge, true, in_turn);
}

TEST(Lag, NamesAMachineAtHalfSpeedOnceThatHasCostAsMuchAsAMove) {
  Evidence evidence = with_other_work(500);
  EXPECT_EQ(periods_to_name({evidence}), 12);
  evidence.bytes_to_move = 1'000'000'000;
  EXPECT_EQ(periods_to_name({evidence}), 28);
  evidence.bytes_to_move = 8'000'000'000;
  EXPECT_EQ(periods_to_name({evidence}), 448);
  for (const auto cause : {&Vitals::quota, &Vitals::stops}) {
    evidence = with_other_work(0);
    evidence.own.*cause = 450;
    EXPECT_EQ(periods_to_name({evidence}), 12);
  }
}

TEST(Lag, NamesNoMachineThatIsLikeTheOthers) {
  EXPECT_EQ(periods_to_name({with_other_work(500, 500)}), 0);
  EXPECT_EQ(periods_to_name({with_other_work(670, 390)}), 0);
  EXPECT_EQ(periods_to_name({with_other_work(500), with_other_work(500), with_other_work(0)}), 0);
}

TEST(Lag, NamesNoMachineWhereAMoveWouldGainNothing) {
  Evidence has_time_to_spare = with_other_work(500);
  has_time_to_spare.wants_all_cores = false;
  EXPECT_EQ(periods_to_name({has_time_to_spare}), 0);
  Evidence has_no_movers = with_other_work(500);
  has_no_movers.bytes_to_move.reset();
  EXPECT_EQ(periods_to_name({has_no_movers}), 0);
}

TEST(Lag, TakesNoCoresForWantedThatAreOftenIdle) {
  CoreReading reading{.cores = 3, .core_count = 2, .ranks = 128, .running = 0.4, .waiting = 3};
  reading.busy = {0.7, 0.8};
  EXPECT_FALSE(reading.wants_all_cores());
  reading.busy = {0.9, 1};
  EXPECT_TRUE(reading.wants_all_cores());
}

TEST(Lag, AllowsForTheJobsPacketsWhenTheNeighboursHaveGoneIdle) {
  Evidence evidence = with_other_work(500);
  evidence.kbit = 1'000'000;
  for (Vitals& other : evidence.others) other.core_percent = 1;
  EXPECT_EQ(periods_to_name({evidence}), 0);
}

TEST(Lag, ComparesAQuotaWithNoEmptyMachine) {
  Evidence evidence = with_other_work(0);
  evidence.own.quota = 450;
  for (Vitals& other : evidence.others) other.core_percent = 1;
  EXPECT_EQ(periods_to_name({evidence}), 0);
  evidence.others[0] = evidence.own;
  EXPECT_EQ(periods_to_name({evidence}), 0);
}

TEST(Lag, InvitesNoTeamBackSoon) {
  Judge judge;
  for (const int wait : {600, 1200, 2400}) {
    EXPECT_EQ(periods_until(judge, true, {with_other_work(500)}), 12);
    EXPECT_EQ(periods_until(judge, false, {with_other_work(300)}), 0);
    EXPECT_EQ(periods_until(judge, false, {with_other_work(0)}), wait);
  }
}

}  // namespace
}  // namespace tidelock::protocol::health
