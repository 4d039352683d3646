// Datagrams between machines that know different numbers of machines, most of them long gone.
#include "protocol/cluster/datagram.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidelock::protocol::cluster {
namespace {

Datagram as_heard_among(std::size_t machines, const Datagram& sent) {
  const Job job{.machines = std::vector<MachineEntry>(machines)};
  return decode(encode(sent), Directory(job)).value();
}

TEST(Datagram, AgesAndSetsSurviveAnyRuns) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Datagram sent{.heartbeat = Heartbeat{}, .view = View{}};
    std::vector<std::uint8_t>& ages = sent.heartbeat.value().ages;
    MachineSet& removed = sent.view.value().removed;
    while (ages.size() < 1500) {
      const auto age = static_cast<std::uint8_t>(random() % 3 - 1);
      ages.resize(ages.size() + 1 + random() % (random() % 8 == 0 ? 600 : 4), age);
      removed.resize(ages.size(), age != 0);
    }
    const Datagram heard = as_heard_among(ages.size(), sent);
    ASSERT_EQ(heard.heartbeat.value().ages, ages);
    ASSERT_EQ(heard.view.value().removed, removed);
  }
}

TEST(Datagram, MachinesThatHaveGoneTakeLittleRoomInAHeartbeat) {
  constexpr std::size_t kLiving = 138;
  Heartbeat heartbeat;
  heartbeat.ages.assign(10'000, Heartbeat::kTooOld);
  for (std::size_t each = 0; each < kLiving; ++each) heartbeat.ages[each * 72] = 5;
  EXPECT_LT(encode({.heartbeat = heartbeat}).size(), 5 * kLiving);
}

TEST(Datagram, NoCrashOrProgressIsTakenFromASenderThatKnowsMoreMachines) {
  const MachineSet second(4, 0b10);
  const Datagram sent{.ballot = ViewProposal{.crashed = second},
                      .view = View{.crashed = second},
                      .news = NewsBatch{.items = {{NewsItem::Kind::kCrashed, 1}}, .machines = 4},
                      .progress = WorldProgress{.ended = second}};
  for (const std::size_t known : {3, 4, 5}) {
    const Datagram heard = as_heard_among(known, sent);
    EXPECT_EQ(heard.ballot.value().crashed, MachineSet(known, known < 4 ? 0 : 0b10));
    EXPECT_EQ(heard.view.value().crashed, heard.ballot.value().crashed);
    EXPECT_EQ(heard.news.has_value(), known >= 4);
    EXPECT_EQ(heard.progress.has_value(), known >= 4);
  }
}

}  // namespace
}  // namespace tidelock::protocol::cluster
