// When a link counts as stalled, how soon it is dialled again, and how long its promises last.
#include <gtest/gtest.h>

#include "protocol/link/dialer.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

// Seals whatever `from` has due, and gives it to `to`. Returns whether that completed a round trip.
bool pass(Link& from, Now sent, Link& to, Now received) {
  from.flush(sent);
  std::array<Bytes, 1> frame;
  EXPECT_EQ(from.out.unsent(frame), 1U);
  std::ranges::copy(frame[0], to.in.space().begin());
  const bool round_trip = to.received(frame[0].size(), received);
  from.out.sent(frame[0].size());
  return round_trip;
}

TEST(Stall, OutlastsAnAnswerThatWaitedWhileTheEngineWasStopped) {
  Link ours(0);
  Link theirs(0);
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
  Link ours(0);
  Link theirs(0);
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

TEST(Stall, IsRedialledOftenOnlyWhileThePeerIsLive) {
  Link link(0);
  Dialer dialer;
  ASSERT_TRUE(dialer.adopt(1, 0, false, 0s));
  link.probe_at_once({1s, 1s});
  std::vector<Time> dials;
  for (Time now = 1s; now < 9s; now += 100ms) {
    const bool peer_live = now < 4200ms || now >= 7300ms;
    if (!dialer.dial_if_due(link, Dialer::Stream::kOpen, peer_live, now)) continue;
    dials.push_back(now);
    ASSERT_TRUE(now < 7300ms || dialer.adopt(9, 0, true, now));
  }
  EXPECT_EQ(dials, (std::vector<Time>{3s, 3500ms, 4s, 6s, 7300ms}));
}

TEST(Stall, IsRedialledInAHurryWhileALivePeersPathLosesPackets) {
  Link link(0);
  Dialer dialer;
  ASSERT_TRUE(dialer.adopt(1, 0, false, 0s));
  link.probe_at_once({1s, 1s});
  std::vector<Time> dials;
  for (Time now = 1s; now < 5s; now += 20ms) {
    const bool peer_live = now < 2300ms;
    const auto dial = dialer.dial_if_due(link, Dialer::Stream::kLosing, peer_live, now);
    if (!dial) continue;
    dials.push_back(now);
    EXPECT_EQ(dial->patience, peer_live ? 500ms : Dialer::kHandshakeLimit);
  }
  EXPECT_EQ(dials, (std::vector<Time>{2s, 2100ms, 2200ms, 4200ms}));
}

TEST(Stall, IsNotRedialledAtOnceAfterDialsHaveCrossedOnASlowPath) {
  const auto first_dial = [](Time lag) {
    Link link(0);
    Dialer dialer;
    link.probe_at_once({1s, 1s});
    link.flush({1s, 1s});
    EXPECT_TRUE(dialer.adopt(1, 0, false, 1s - lag));
    EXPECT_TRUE(dialer.adopt(1, 1, true, 1s));
    EXPECT_FALSE(dialer.dial_if_due(link, Dialer::Stream::kOpen, true, 1500ms));
    Time now = 1520ms;
    while (now < 5s && !dialer.dial_if_due(link, Dialer::Stream::kNone, true, now)) now += 20ms;
    return now;
  };
  EXPECT_EQ(first_dial(1ms), 1520ms);
  EXPECT_EQ(first_dial(300ms), 1800ms);
}

TEST(Stall, BeforeTheFirstConnectionIsAlsoRedialledOftenWhileThePeerIsLive) {
  Link link(0);
  Dialer dialer;
  link.probe_at_once({1s, 1s});
  link.flush({1s, 1s});
  std::vector<Time> dials;
  for (Time now = 1s; now < 6s; now += 100ms) {
    if (dialer.dial_if_due(link, Dialer::Stream::kNone, now < 3200ms, now)) dials.push_back(now);
  }
  EXPECT_EQ(dials, (std::vector<Time>{1s, 1500ms, 2s, 2500ms, 3s, 5s}));
}

// Whether a lease ends before its promise, if the promiser's clock jumps at once, and the other
// clock is slower by `lag` percent.
bool promise_covers_lease(Time jump, int lag) {
  Link origin(0);
  Link target(0);
  const Time start = 10s;
  target.probe_at_once({start, start});
  pass(target, {start, start}, origin, {start, start});
  pass(origin, {start, start}, target, {start, start});
  EXPECT_TRUE(target.leased({start, start}));

  const auto jumped = [&](Time passed) {
    return Now{start + passed + jump, start + passed + std::min(jump, Machine::kLongestStep)};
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

}  // namespace
}  // namespace tidelock::protocol
