// How long a machine stays after an abort, and which of two aborts it leaves with.
#include "protocol/cluster/farewell.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tidelock::protocol::cluster {
namespace {

constexpr MachineId kOutsider = 2;

// The reasons with which m0 and m1 leave, if a machine that they had given up tells m0 of `rival`
// at `arrival`. Packets take `latency`.
std::array<std::string, 2> reasons_after(const VerdictNotice& rival, Time arrival,
                                         Time latency = 2ms) {
  const VerdictNotice first{
      .clock_ns = Time(10s).count(), .aborted = true, .status = 1, .reason = "first"};
  Time now{};
  std::deque<std::tuple<Time, MachineId, Datagram>> packets;
  std::deque<Farewell> machines;
  for (MachineId id = 0; id < kOutsider; ++id) {
    const auto send = [&](MachineId to, const Datagram& datagram) {
      if (to != kOutsider) packets.emplace_back(now + latency, to, datagram);
    };
    machines.emplace_back(first, MachineSet(3).set().reset(id), MachineSet(3).set(1 - id), send,
                          now);
  }
  std::array<std::string, 2> reasons;
  for (; now < 1s; now += 1ms) {
    if (now == arrival) machines[0].receive(kOutsider, {.notice = rival}, now);
    for (; !packets.empty() && std::get<Time>(packets.front()) <= now; packets.pop_front()) {
      const auto& [when, to, datagram] = packets.front();
      if (reasons[to].empty()) machines[to].receive(1 - to, datagram, now);
    }
    for (MachineId id = 0; id < kOutsider; ++id) {
      if (!reasons[id].empty()) continue;
      machines[id].tick(now, 10s + now);
      if (machines[id].is_over(now)) reasons[id] = machines[id].notice().reason;
    }
  }
  return reasons;
}

// Earlier on the shared clock, as that of a machine that has just woken seems to be.
VerdictNotice rival(bool settled) {
  return {.clock_ns = Time(7s).count(),
          .origin = kOutsider,
          .aborted = true,
          .status = 2,
          .reason = "rival",
          .settled = settled};
}

TEST(Farewell, AnEarlierRivalThatComesBeforeTheLinksHaveAnsweredWins) {
  const std::array<std::string, 2> won{"rival", "rival"};
  for (const bool settled : {false, true}) EXPECT_EQ(reasons_after(rival(settled), 0ms), won);
  // One that is not settled must also reach m1 before that hears from its links.
  EXPECT_EQ(reasons_after(rival(true), 90ms, 95ms), won);
}

TEST(Farewell, ARivalTurnsBothMachinesOrNeitherWheneverItComes) {
  for (const bool settled : {false, true}) {
    for (Time arrival = 0ms; arrival < 250ms; arrival += 1ms) {
      const auto [one, other] = reasons_after(rival(settled), arrival);
      EXPECT_FALSE(one.empty());
      EXPECT_EQ(one, other) << "at " << arrival / 1ms << " ms, settled " << settled;
    }
  }
}

// Ranks run until it leaves, and may be blocked on machines that have gone.
TEST(Farewell, RepeatsItselfToANewLinkButSoonLeavesWithoutItsAnswer) {
  constexpr MachineId kSilent = 1;
  constexpr MachineId kNew = 2;
  int told = 0;
  const MachineSet links = MachineSet(3).set(kSilent);
  const auto send = [&](MachineId to, const Datagram& /*datagram*/) { told += to == kNew ? 1 : 0; };
  Farewell farewell({.aborted = true}, links, links, send, 0s);
  Time now{};
  for (; !farewell.is_over(now); farewell.tick(now, now)) {
    now += 20ms;
    if (now < 500ms) continue;
    farewell.gone(kSilent);
    farewell.include(kNew, now);
  }
  EXPECT_GE(told, 4);
  EXPECT_LT(now / 1ms, 750);
}

}  // namespace
}  // namespace tidelock::protocol::cluster
