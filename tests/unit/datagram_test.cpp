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

TEST(Datagram, AFewViewsEndAndStartAllTeamsOfAPod) {
  constexpr std::uint32_t kTeams = 128;
  WorldChanges wished;
  for (std::uint32_t team = 0; team < kTeams; ++team) {
    const AttemptResult result{.cause = AttemptCause::kMachine, .reason = "host-0017 crashed"};
    wished.ends.push_back({.world = WorldId{team + 1}, .status = 1, .attempt = result});
    WorldStart& start = wished.starts.emplace_back(WorldStart{AttemptId{team, 2}.token()});
    for (MachineId id = 0; id < 16; ++id)
      start.slots.push_back({id, SlotId{id == 5 ? kTeams - team : team}, 1});
    start.slots.resize(team == 40 ? 3 : 16);
  }
  int views = 0;
  for (; !wished.empty(); ++views) {
    Datagram sent{.view = View{}};
    sent.view.value().changes.merge(wished);
    ASSERT_LE(encode(sent).size(), kLargestPayload);
    const WorldChanges heard = as_heard_among(16, sent).view.value().changes;
    for (const WorldStart& start : heard.starts) {
      const auto own = std::ranges::find(wished.starts, start.token, &WorldStart::token);
      ASSERT_NE(own, wished.starts.end());
      ASSERT_TRUE(std::ranges::equal(start.slots, own->slots, [](SlotRun one, SlotRun other) {
        return one.machine == other.machine && one.first == other.first && one.count == other.count;
      }));
      wished.starts.erase(own);
    }
    for (const WorldEnd& end : heard.ends) {
      ASSERT_EQ(std::erase_if(wished.ends,
                              [&](const WorldEnd& own) {
                                return own.world == end.world && own.attempt == end.attempt;
                              }),
                1);
    }
  }
  EXPECT_LE(views, 5);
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
