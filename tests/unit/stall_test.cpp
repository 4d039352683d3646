// When a link counts as stalled, and how soon it is then dialled again.
#include <gtest/gtest.h>

#include "protocol/link/dialer.hpp"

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
  Depot depot({});
  Link ours(0, depot);
  Link theirs(0, depot);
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

TEST(Stall, IsRedialledOftenOnlyWhileThePeerIsLive) {
  Depot depot({});
  Link link(0, depot);
  Dialer dialer;
  ASSERT_TRUE(dialer.adopt(1, 0, false, 0s));
  link.probe_at_once({1s, 1s});
  std::vector<Time> dials;
  for (Time now = 1s; now < 9s; now += 100ms) {
    const bool peer_live = now < 4200ms || now >= 7300ms;
    if (!dialer.dial_if_due(link, true, peer_live, now)) continue;
    dials.push_back(now);
    ASSERT_TRUE(now < 7300ms || dialer.adopt(9, 0, true, now));
  }
  EXPECT_EQ(dials, (std::vector<Time>{3s, 3500ms, 4s, 6s, 7300ms}));
}

}  // namespace
}  // namespace tidelock::protocol
