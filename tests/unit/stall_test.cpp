// When a link counts as stalled, how soon it is dialled again, and how long its promises last.
#include <gtest/gtest.h>

#include "protocol/link/dialer.hpp"
#include "unit/lone_link.hpp"

namespace tidelock::protocol {
namespace {

TEST(Stall, OutlastsAnAnswerThatWaitedWhileTheEngineWasStopped) {
  Lone ours;
  Lone theirs;
  const Now before{10s, 10s};
  const Now woken{14s, 10300ms};
  ours.probe_at_once(before);
  pass(ours, before, theirs, before);
  EXPECT_FALSE(pass(theirs, before, ours, woken));
  ASSERT_TRUE(ours.stalled_since());

  ours.tick(woken);
  pass(ours, woken, theirs, woken);
  EXPECT_TRUE(pass(theirs, woken, ours, woken));
  EXPECT_FALSE(ours.stalled_since());
}

TEST(Stall, IsRestartedByASecondLateAcknowledgmentButNotByTheFirst) {
  Lone ours;
  Lone theirs;
  // The peer hears an old probe, and its answer arrives after a newer probe has left.
  const auto acknowledge_late = [&](Time sent, Time answered) {
    ours.probe_at_once({sent, sent});
    pass(ours, {sent, sent}, theirs, {sent, sent});
    ours.probe_at_once({answered, answered});
    EXPECT_FALSE(pass(theirs, {answered, answered}, ours, {answered, answered}));
  };
  for (const Time start : {10s, 30s}) {  // each stall counts afresh
    acknowledge_late(start, start + 7s);
    EXPECT_EQ(ours.stalled_since(), start);
    acknowledge_late(start + 7s, start + 9s);
    EXPECT_EQ(ours.stalled_since(), start + 9s);

    const Now healed{start + 10s, start + 10s};
    pass(ours, healed, theirs, healed);
    pass(theirs, healed, ours, healed);
    ASSERT_FALSE(ours.stalled_since());
  }
}

TEST(Stall, IsRestartedByBytesThatMoveButNotByProbes) {
  const auto stalled_since = [](std::uint64_t bytes_a_second) {
    Lone link;
    Dialer dialer;
    link.probe_at_once({1s, 1s});
    for (Time now = 1s; now < 9s; now += 20ms) {
      PathLoad path;
      dialer.watch_traffic(link, path, false, {now, now},
                           [&] { return Dialer::Traffic{1'000'000 + bytes_a_second * now / 1s}; });
    }
    return link.stalled_since();
  };
  EXPECT_EQ(stalled_since(400), 1s);
  EXPECT_GT(stalled_since(10'000), 8s);
}

TEST(Stall, IsNotRestartedWhenAClosedConnectionCountsNoBytes) {
  Lone link;
  Dialer dialer;
  PathLoad path;
  link.probe_at_once({1s, 1s});
  dialer.watch_traffic(link, path, false, {1s, 1s}, [] { return Dialer::Traffic{1000}; });
  dialer.watch_traffic(link, path, false, {2s, 2s}, [] { return Dialer::Traffic{}; });
  EXPECT_EQ(link.stalled_since(), 1s);
}

struct Trouble {
  std::size_t machines = 2;
  bool connected = true;
  Time loses_until = 1h;
  Time live_until = 1h;
};

// When a link that stalls at 1 s is dialled, up to `end`.
std::vector<Time> dials_until(Time end, const Trouble& trouble) {
  Lone link(trouble.machines);
  Dialer dialer;
  link.probe_at_once({1s, 1s});
  std::vector<Time> dials;
  for (Time now = 1s; now < end; now += 20ms) {
    const auto path = [&] {
      using enum Dialer::Path;
      if (now <= trouble.loses_until) return kLosing;
      return trouble.connected ? kQuiet : kGreeting;
    };
    if (dialer.dial_if_due(link, trouble.connected, now < trouble.live_until, now, path)) {
      dials.push_back(now);
    }
  }
  return dials;
}

using Times = std::vector<Time>;

TEST(Stall, IsRedialledInAHurryWhileALivePeersPathLosesPackets) {
  EXPECT_EQ(dials_until(5s, {.live_until = 1800ms}), (Times{1500ms, 1600ms, 1700ms, 3700ms}));
  EXPECT_EQ(dials_until(4s, {.connected = false, .live_until = 1300ms}),
            (Times{1s, 1100ms, 1200ms, 3200ms}));
}

TEST(Stall, IsStillRedialledInAHurryAfterOneRetryOfTcpHasGotThrough) {
  EXPECT_EQ(dials_until(1750ms, {.loses_until = 1550ms}), (Times{1500ms, 1600ms, 1700ms}));
}

TEST(Stall, NeedNotBeginBeforeALinkLeavesAConnectionThatHasBackedOff) {
  for (const Dialer::Path seen : {Dialer::Path::kBackedOff, Dialer::Path::kLosing}) {
    Lone link;
    Dialer dialer;
    const auto dials = [&](Time now) {
      return dialer.dial_if_due(link, true, true, now, [&] { return seen; }).has_value();
    };
    EXPECT_FALSE(dials(1s));
    std::fill_n(link.append(8, {2s, 2s}), 8, std::byte{});
    link.flush({2s, 2s});
    EXPECT_EQ(dials(2020ms), seen == Dialer::Path::kBackedOff);
    EXPECT_FALSE(dials(2040ms));
  }
}

TEST(Stall, IsProbedAfreshOnANewConnection) {
  Lone link;
  link.probe_at_once({1s, 1s});
  link.flush({1s, 1s});
  link.connected({3s, 3s});
  EXPECT_TRUE(link.frame_due());
}

TEST(Stall, IsSeldomRedialledWhileOnlyThePeersEngineIsSlow) {
  EXPECT_EQ(dials_until(6s, {.loses_until = 1s}), (Times{3s, 5s}));
  EXPECT_EQ(dials_until(6s, {.connected = false, .loses_until = 1s}), (Times{1s, 3s, 5s}));
}

TEST(Stall, IsRedialledAndProbedMoreSlowlyInALargeJob) {
  EXPECT_EQ(dials_until(6s, {.machines = 1000}), (Times{3s, 5s}));
  EXPECT_EQ(dials_until(10s, {.machines = 1000, .loses_until = 1s}), (Times{5s, 9s}));

  Lone link(1000);
  link.probe_at_once({1s, 1s});
  Times probes;
  for (Time now = 1s; now < 6s; now += 20ms) {
    link.tick({now, now});
    if (link.frame_due()) probes.push_back(now);
    link.flush({now, now});
  }
  EXPECT_EQ(probes, (Times{1s, 3s, 5s}));
}

// Both ends dial at once. Each connection reaches its acceptor first, and then its dialler.
TEST(Dials, ThatCrossLeaveBothEndsOnOneConnectionAndAreNotRepeated) {
  std::array<MachineId, 4> order{0, 0, 1, 1};  // of those four events, by dialler
  do {
    std::array<Lone, 2> links;
    std::array<Dialer, 2> dialers;
    std::array<std::optional<MachineId>, 2> kept;
    std::array<std::uint64_t, 2> generations{};
    std::array<int, 2> arrivals{};
    const auto dial = [&](MachineId end, Time now) {
      using enum Dialer::Path;
      const auto path = [&] { return now > 1s && arrivals[end] < 2 ? kGreeting : kLosing; };
      return dialers[end].dial_if_due(links[end], kept[end].has_value(), true, now, path);
    };
    for (const MachineId end : {0, 1}) {
      links[end].probe_at_once({1s, 1s});
      generations[end] = dial(end, 1s).value_or(0);
    }
    Time now = 1s;
    for (const MachineId dialler : order) {
      const MachineId end = arrivals[dialler]++ == 0 ? 1 - dialler : dialler;
      const std::optional<MachineId> before = kept[end];
      now += 400ms;
      if (!dialers[end].adopt(generations[dialler], dialler, before.has_value(), now)) continue;
      kept[end] = dialler;
      if (before && kept[1 - end] == before) kept[1 - end].reset();  // by the loser's reset
      EXPECT_TRUE(kept[1 - end] || !dial(1 - end, now));
      EXPECT_FALSE(dial(end, now + 400ms));
    }
    EXPECT_EQ(kept[0], 1U);
    EXPECT_EQ(kept[1], 1U);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Dials, ThatComeLateDisplaceNoNewerConnection) {
  Dialer dialer;
  EXPECT_TRUE(dialer.adopt(5, 0, false, 1s));
  EXPECT_FALSE(dialer.adopt(4, 1, true, 2s));
  Lone link;
  link.probe_at_once({2s, 2s});
  EXPECT_EQ(dialer.dial_if_due(link, true, true, 3s, [] { return Dialer::Path::kLosing; }), 6U);
}

// Whether a lease ends before its promise, if the promiser's clock jumps at once, and the other
// clock is slower by `lag` percent.
bool promise_covers_lease(Time jump, int lag) {
  Lone origin;
  Lone target;
  const Time start = 10s;
  target.probe_at_once({start, start});
  pass(target, {start, start}, origin, {start, start});
  pass(origin, {start, start}, target, {start, start});
  EXPECT_TRUE(target.leased({start, start}));

  const auto jumped = [&](Time passed) {
    return Now{start + passed + jump, start + passed + std::min(jump, timing::kLongestStep)};
  };
  const auto slower = [&](Time passed) {
    const Time now = start + passed * (100 - lag) / 100;
    return Now{now, now};
  };
  EXPECT_FALSE(origin.promised(jumped(1200ms)));
  for (Time passed{}; target.leased(slower(passed)); passed += 1ms) {
    if (!origin.promised(jumped(passed))) return false;
  }
  return true;
}

TEST(Lease, EndsBeforeThePromiseAcrossAGapInThePromisersTime) {
  for (const Time jump : {0ms, 160ms, 200ms, 300ms, 310ms, 900ms, 60'000ms}) {
    for (const int lag : {0, 15}) {
      EXPECT_TRUE(promise_covers_lease(jump, lag)) << jump / 1ms << " ms, " << lag << "%";
    }
  }
}

TEST(Lease, OutlastsThePromiseOnAClockThatIsFarSlower) {
  EXPECT_FALSE(promise_covers_lease(0ms, 40));
}

TEST(Lease, EndsOnAClockThatStoodStillOnceAnyMachineTellsTheTime) {
  LeaseClock targets_clock;
  Link to_origin(0, targets_clock, 3);
  Link to_third(0, targets_clock, 3);
  LeaseClock origins_clock;
  Link origin(0, origins_clock, 3);
  Link origin_to_third(0, origins_clock, 3);
  LeaseClock thirds_clock;
  Link third_to_origin(0, thirds_clock, 3);
  Link third(0, thirds_clock, 3);

  // The target's clock is ahead of the others. Then it stands still, and so does the third's.
  const Now still{100s, 100s};
  const Now start{1s, 1s};
  to_origin.probe_at_once(still);
  pass(to_origin, still, origin, start);
  pass(origin, start, to_origin, still);
  const Now given_up{1s + timing::kPromise, 1s + timing::kPromise};
  ASSERT_FALSE(origin.promised(given_up));
  ASSERT_TRUE(to_origin.leased(still));

  origin_to_third.probe_at_once(given_up);
  pass(origin_to_third, given_up, third_to_origin, start);
  third.probe_at_once(start);
  pass(third, start, to_third, still);
  EXPECT_FALSE(to_origin.leased(still));
}

}  // namespace
}  // namespace tidelock::protocol
