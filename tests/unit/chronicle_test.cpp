// What is erased of a job's past, and what a new machine is told of it.
#include "protocol/cluster/chronicle.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <numeric>
#include <random>

#include "base/id_set.hpp"

namespace tidelock::protocol::cluster {
namespace {

using Fate = mirror::Placement::Fate;

TEST(Gaps, JoinInAnyOrderAndLeaveTheRest) {
  std::vector<std::uint32_t> order(40);
  std::iota(order.begin(), order.end(), 0);
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::ranges::shuffle(order, std::mt19937(seed));
    std::vector<std::uint32_t> kept(3 * order.size());
    std::iota(kept.begin(), kept.end(), 0);
    Gaps gaps;
    for (const std::uint32_t each : order) {
      const Erasure erased = gaps.add(3 * each, 3 * each + 3);
      std::erase_if(kept, [&](std::uint32_t id) { return id / 3 == each; });
      const auto next = std::ranges::lower_bound(kept, 3 * each);
      ASSERT_EQ(erased.gap_first, next == kept.begin() ? 0 : next[-1] + 1);
      ASSERT_EQ(erased.gap_end, next == kept.end() ? 120 : *next);
      ASSERT_EQ(gaps.rest(0, 120), kept);
      ASSERT_EQ(gaps.rest(3 * each + 1, 120), std::vector(next, kept.end()));
      ASSERT_EQ(gaps.rest(0, 3 * each + 1), std::vector(kept.begin(), next));
    }
  }
}

bool is_resident(const void* address) {
  const auto* bytes = static_cast<const char*>(address);
  const char* page = bytes - reinterpret_cast<std::uintptr_t>(address) % getpagesize();
  unsigned char state = 0;
  return mincore(const_cast<char*>(page), 1, &state) == 0 && (state & 1) != 0;
}

TEST(SparseTable, GivesBackTheMemoryAroundEntriesThatStay) {
  constexpr std::uint32_t kEntries = 1'000'000;
  constexpr std::uint32_t kStays = 500'000;
  SparseTable<std::uint64_t> table;
  IdSet set;
  table.grow_to(kEntries, [&](std::uint32_t index, std::uint64_t& entry) {
    entry = index + 1;
    set.insert(index);
  });
  Gaps gaps;
  for (std::uint32_t first = 100; first < kEntries - 100; first += 100) {
    if (first == kStays) continue;
    const Erasure erased = gaps.add(first, first + 100);
    table.erase(erased);
    set.erase(erased);
  }
  int resident = 0;
  for (std::uint32_t index = 0; index < kEntries; index += 1000)
    resident += is_resident(&table[index]) ? 1 : 0;
  EXPECT_LT(resident, 300);
  for (std::uint32_t index = 0; index < kEntries; ++index) {
    const bool stays = index < 100 || index >= kEntries - 100 || index / 100 == kStays / 100;
    ASSERT_EQ(table[index], stays ? index + 1 : 0);
    ASSERT_TRUE(!stays || set.contains(index));
  }
}

struct OneTeam : testing::Test {
  // Returns the numbers of the attempts that are erased for it.
  std::vector<std::uint32_t> attempt(const AttemptResult& result) {
    const WorldId id =
        directory.add_world({.token = AttemptId{0, ++number}.token(), .slots = {{0, {}, 2}}});
    directory.end_world(id);
    std::vector<std::uint32_t> erased;
    for (const WorldId old : chronicle.ended({.world = id, .attempt = result})) {
      erased.push_back(AttemptId::of(directory.world(old)).number);
      directory.erase_world(old);
    }
    return erased;
  }

  Job job{.machines = {{.slots = 2}}, .teams = {.count = 1, .size = 2, .superseded_ranks = 0}};
  Directory directory{job};
  Chronicle chronicle{directory};
  std::uint32_t number = 0;
};

TEST_F(OneTeam, AnAttemptStaysWhileItIsTheLatestOrCountsAgainstItsTeam) {
  using enum AttemptCause;
  using Numbers = std::vector<std::uint32_t>;
  EXPECT_EQ(attempt({.cause = kKilled}), Numbers{});
  EXPECT_EQ(attempt({.cause = kDrained}), Numbers{});
  EXPECT_EQ(attempt({.cause = kKilled}), Numbers{2});
  EXPECT_EQ(attempt({.cause = kKilled, .progressed = true}), (Numbers{1, 3}));
  EXPECT_EQ(attempt({.cause = kMachine}), Numbers{4});
  EXPECT_EQ(attempt({.cause = kNone}), Numbers{5});
  EXPECT_EQ(directory.ranks_between(0, 12), (Numbers{10, 11}));
  EXPECT_FALSE(directory.is_on(0, 0));
  EXPECT_TRUE(directory.is_forgotten(directory.world_of(0)));
  EXPECT_TRUE(directory.world(WorldId{1}).has_ended);
}

TEST_F(OneTeam, ANewMachineGivesTheSameIdsAfterAsFewChangesAtAnyAge) {
  for (int left = 10'000; left > 0; --left) attempt({.cause = AttemptCause::kMachine});
  const std::vector<Recap> recaps = chronicle.recaps({});
  ASSERT_EQ(recaps.size(), 2);
  const Recap start = decode_recap(encode(recaps[0])).value_or(Recap{});
  Directory other(job);
  other.skip_to(WorldId{start.worlds}, start.ranks);
  EXPECT_EQ(other.add_world(start.changes.starts.at(0)), recaps[1].changes.ends.at(0).world);
  EXPECT_EQ(other.ranks(), directory.ranks());
  EXPECT_EQ(other.kept_worlds(), directory.kept_worlds());
  EXPECT_EQ(other.machine_of(19'997), kNowhere);
  EXPECT_EQ(other.place_of(19'999), directory.place_of(19'999));
}

TEST_F(OneTeam, OfAWindowsPlacementsOnlyItsFirstItsLastAndTheLastChangeOfHostStay) {
  mirror::Version version = 0;
  const auto place = [&](std::initializer_list<MachineId> hosts) {
    for (const MachineId host : hosts)
      EXPECT_TRUE(chronicle.placed({.name = "a", .version = ++version, .holders = {host}}));
  };
  place({0, 1, 2, 2, 0, 0, 0, 0});
  EXPECT_FALSE(chronicle.placed({.name = "a", .version = version, .holders = {3}}));
  EXPECT_TRUE(chronicle.placed({.name = "a", .version = ++version, .fate = Fate::kDropped}));
  place({1, 1, 1});
  std::vector<mirror::Version> told;
  for (const Recap& each : chronicle.recaps({})) told.push_back(each.changes.placements[0].version);
  EXPECT_EQ(told, (std::vector<mirror::Version>{1, 4, 5, 8, 9, 10, 12}));
}

}  // namespace
}  // namespace tidelock::protocol::cluster
