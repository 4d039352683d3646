// Telling a path that the job's own transfers fill from one that cannot carry epochs.
#include <gtest/gtest.h>

#include "base/scramble.hpp"
#include "protocol/link/dialer.hpp"
#include "protocol/link/sounder.hpp"
#include "unit/lone_link.hpp"

namespace tidelock::protocol {
namespace {

struct Flow {
  std::uint64_t bytes_a_second = 0;
  std::uint64_t unsent = 0;
  bool is_within_frame = false;
  Time reconnects_every = 1h;
};

// For how long the first of a machine's links has been stuck at `end`. None gets an answer.
Time stuck_for(Time end, const std::vector<Flow>& flows) {
  PathLoad path;
  std::deque<Lone> links(flows.size());
  std::vector<Dialer> dialers(flows.size());
  for (Time now = 0s; now <= end; now += 250ms) {
    for (std::size_t i = 0; i < flows.size(); ++i) {
      const Flow& flow = flows[i];
      const Time age = now % flow.reconnects_every;
      if (age == 0s) {
        dialers[i].adopt(now / 1ms, 0, true, now);
        links[i].connected({now, now});
        if (!flow.is_within_frame) links[i].probe_at_once({now, now});
      }
      links[i].set_behind_full_path(path.is_full(now), now);
      dialers[i].watch_traffic(links[i], path, flow.is_within_frame, {now, now}, [&] {
        return Dialer::Traffic{flow.bytes_a_second * age / 1s, flow.unsent};
      });
    }
  }
  return end - links[0].stuck_since().value_or(0s);
}

constexpr std::uint64_t kBulk = 100'000;

TEST(FullPath, ExcusesAProbeThatWaitsBehindBytes) {
  EXPECT_EQ(stuck_for(600s, {{.bytes_a_second = 10'000, .unsent = kBulk}}), 0s);
}

TEST(FullPath, IsNoticedByAMachineThatHasYetToReceiveAWholeFrame) {
  EXPECT_EQ(stuck_for(60s, std::vector(8, Flow{2000, 0, true})), 0s);
}

TEST(FullPath, ExcusesAStarvedLinkButNotADeadOne) {
  const Flow bulk{.bytes_a_second = 50'000, .unsent = kBulk};
  EXPECT_EQ(stuck_for(60s, {{.bytes_a_second = 100}, bulk}), 0s);
  EXPECT_GT(stuck_for(28s, {{.bytes_a_second = 0}, bulk}), timing::kStallLimit);
}

TEST(FullPath, IsNotALateOneThatKeepsUpWithATrickle) {
  EXPECT_EQ(stuck_for(60s, {{.bytes_a_second = 40'000}}), 60s);
  EXPECT_EQ(stuck_for(60s, {{.bytes_a_second = 100'000}}), 0s);
}

TEST(FullPath, IsNotOneThatIsTooThinForAnyWork) {
  EXPECT_EQ(stuck_for(60s, {{.bytes_a_second = 3000, .unsent = kBulk}}), 60s);
}

TEST(FullPath, IsNotOneWithTheProbesOfAThousandMachines) {
  EXPECT_EQ(stuck_for(20s, std::vector(1000, Flow{100, 200})), 20s);
}

TEST(FullPath, IsNotOneWhoseConnectionsCarryTheSameBytesAgain) {
  EXPECT_GT(stuck_for(20s, {{50'000, kBulk, false, 2s}}), timing::kStallLimit);
  EXPECT_EQ(stuck_for(61s, {{50'000, kBulk, false, 5s}}), 0s);
}

// A known issue, which is run by its name.
TEST(FullPath, DISABLED_IsNotOneThatCarriesMegabytesAgainForWantOfAnAnswer) {
  EXPECT_GT(stuck_for(120s, {{500'000, kBulk, false, 4s}}), timing::kStallLimit);
}

TEST(FullPath, IsNotALossyOneWithManyLinks) {
  EXPECT_GT(stuck_for(20s, std::vector(100, Flow{5000, kBulk, false, 1500ms})),
            timing::kStallLimit);
}

TEST(FullPath, EndsSoonAfterItsBytes) {
  PathLoad path;
  for (Time now = 250ms; now <= 60s; now += 250ms) path.carried(50'000, true, now);
  EXPECT_TRUE(path.is_full(63s));
  EXPECT_FALSE(path.is_full(65s));
}

TEST(FullPath, IsDialledLateAndOnceAtATime) {
  Lone link;
  Dialer dialer;
  link.probe_at_once({0s, 0s});
  link.set_behind_full_path(true, 0s);
  std::vector<Time> dials;
  for (Time now = 0s; now < 15s; now += 20ms) {
    if (dialer.dial_if_due(link, true, true, now, [] { return Dialer::Path::kBackedOff; }))
      dials.push_back(now);
  }
  EXPECT_EQ(dials, (std::vector<Time>{3600ms, 11600ms}));
}

TEST(Sounder, FindsAPathLateOnlyWhileLateAnswersKeepComing) {
  Sounder sounder;
  const auto trip = [&](Time sent, Time length) {
    sounder.answered(sounder.tick(true, 100ms, sent).value(), sent + length);
    return sounder.is_late(sent + length);
  };
  EXPECT_FALSE(trip(0s, 1s));
  EXPECT_FALSE(trip(1s, 1s));
  EXPECT_TRUE(trip(2s, 1s));
  EXPECT_FALSE(sounder.is_late(3s + timing::kSilenceLimit));
  EXPECT_FALSE(trip(3s, 800ms));
}

bool is_ever_lossy(const std::function<bool(Time)>& gets_through) {
  Sounder sounder;
  for (Time now = 0s; now < 600s && !sounder.is_lossy(); now += timing::kTick) {
    const auto sounding = sounder.tick(true, 100ms, now);
    if (sounding && gets_through(now)) sounder.answered(*sounding, now);
  }
  return sounder.is_lossy();
}

TEST(Sounder, TellsHeavyLossFromLightLossAndFromCuts) {
  const auto by_chance = [](unsigned percent) {
    return [=](Time now) { return scramble(now.count()) % 100 < percent; };
  };
  EXPECT_TRUE(is_ever_lossy(by_chance(25)));
  EXPECT_FALSE(is_ever_lossy(by_chance(60)));
  EXPECT_FALSE(is_ever_lossy(by_chance(0)));
  EXPECT_FALSE(is_ever_lossy([](Time now) { return now % 2400ms < 400ms; }));
}

TEST(Sounder, HoldsBackRecordsButNotTheProbesAheadOfThem) {
  Lone link;
  const Now now{1s, 1s};
  link.probe_at_once(now);
  link.flush(now);
  std::fill_n(link.append(8, now), 8, std::byte{});
  link.flush(now);
  std::array<Bytes, 4> frames;
  link.hold_back(true);
  EXPECT_EQ(link.out.unsent(frames), 1U);
  link.hold_back(false);
  EXPECT_EQ(link.out.unsent(frames), 2U);
  EXPECT_TRUE(link.frame_due());
}

TEST(FullPath, GetsNoFrameAgainThatThePeerHolds) {
  Lone sender;
  Lone receiver;
  const Now now{1s, 1s};
  std::fill_n(sender.append(8, now), 8, std::byte{});
  pass(sender, now, receiver, now);
  ASSERT_TRUE(receiver.in.holding());
  pass(receiver, now, sender, now);
  sender.flush(now);
  sender.out.sent(1);  // and lost with its connection

  sender.connected(now);
  std::array<Bytes, 2> frames;
  ASSERT_EQ(sender.out.unsent(frames), 1U);
  EXPECT_EQ(frames[0].data(), sender.out.kept(2).data());
  EXPECT_EQ(sender.out.first_kept(), 1U);
}

}  // namespace
}  // namespace tidelock::protocol
