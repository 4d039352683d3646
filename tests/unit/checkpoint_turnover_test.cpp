// Names pass to machines that join, and what a call or a change costs those who take no part.
#include <gtest/gtest.h>

#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

Name name_of(int number) { return Name::of("member-" + std::to_string(number)); }

// Every machine but one is replaced many times over, beginning along one name's line.
TEST(CheckpointTurnover, SpreadsNamesEvenlyThroughAnyHistory) {
  constexpr int kEach = 200;
  for (const MachineId machines : {2, 5, 32}) {
    const Job job{std::vector<MachineEntry>(machines)};
    Directory directory(job);
    Layout layout(directory);
    for (MachineId lost = 1; lost < 8 * machines; ++lost) {
      layout.set_state(layout.in_line({}, lost).machine, MachineState::kCrashed);
      directory.add_machine({});
      layout.set_state(machines + lost - 1, MachineState::kLive);
      layout.set_established(machines + lost);
      if (lost % machines != machines / 2) continue;
      std::map<MachineId, int> names;
      for (int i = 0; std::cmp_less(i, kEach * machines); ++i)
        ++names[layout.head(name_of(i)).registrar.machine];
      ASSERT_EQ(names.size(), machines);
      for (const auto& [machine, count] : names) {
        // A machine that the job started with may inherit all the names of two others.
        EXPECT_LT(count, (lost < machines ? 3 : 1.3) * kEach);
        EXPECT_GT(count, (lost < machines ? 0.5 : 0.7) * kEach);
      }
    }
  }
}

// Nothing waits for quiet within a turn, which has at most one loss.
TEST(CheckpointTurnover, ServesRivalsInSomeOrderWhileNamesMove) {
  const char* seeds = std::getenv("CHECKPOINT_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  int moves = 0;
  for (int seed = 0; seed < (seeds == nullptr ? 300 : std::stoi(seeds)); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 2 + seed % 4, 1, {300, 8});
    std::int64_t settled = Story::kMissing;
    for (std::int64_t turn = 1; turn < 5; ++turn) {
      const auto anywhere = [&] {
        return story.group(static_cast<Rank>(story.below(story.directory().ranks())))[0];
      };
      const auto run_a_while = [&] { story.run(static_cast<int>(story.below(60))); };
      std::vector<MachineId> joined(1 + story.below(3));
      for (MachineId& machine : joined) machine = story.join();
      run_a_while();
      story.saves_in_background = story.below(2) == 0;
      const bool drops = story.below(4) == 0;
      ModelCall& change = drops ? story.drop(anywhere()) : story.save(turn, anywhere());
      const std::int64_t after = drops ? Story::kMissing : turn;
      const ModelCall& rival = story.restore(anywhere());
      run_a_while();
      story.strike(static_cast<Fault>(story.below(3)), story.below(2) == 0 ? anywhere() : joined[0],
                   nullptr);
      change.revoked = story.below(4) == 0 && !drops;
      while (change.outcome == Outcome::kNone) ASSERT_TRUE(story.step());
      const ModelCall& later = story.restore(anywhere());
      story.run();
      const std::int64_t step = story.restored(later);
      ASSERT_TRUE(step == after || (step == settled && change.outcome == Outcome::kAbandoned));
      if (rival.outcome != Outcome::kAbandoned) {
        ASSERT_TRUE(story.restored(rival) == settled || story.restored(rival) == step);
      }
      settled = story.settled_step();
      ASSERT_TRUE(settled == step || (settled == after && !story.is_alive(change.members[0].rank)));
      ASSERT_FALSE(HasFailure());
      for (const MachineId machine : joined) moves += static_cast<int>(story.names_at(machine));
    }
  }
  EXPECT_GT(moves, 100);
}

// The list has had other holders each time, and none of them may serve what it once had.
TEST(CheckpointTurnover, LeavesNoOldListBehind) {
  for (int seed = 0; seed < 100; ++seed) {
    Story story(seed, 3, 1, {300});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    for (int i = 0; i < 12; ++i, story.run(static_cast<int>(story.below(100)))) story.join();
    story.run();
    story.receivers.clear();
    ASSERT_EQ(story.finish(story.drop(0)), Outcome::kDone);
    EXPECT_LT(story.receivers.size(), 10);
    const std::int64_t before = story.memory();
    for (MachineId machine = 3; machine < 15; ++machine) story.crash(machine);
    story.run();
    EXPECT_EQ(before, 0);
    EXPECT_TRUE(story.status().empty()) << "seed " << seed;
  }
}

// Drains take the list further down the line for a while, and the registrar fails
// meanwhile. One of those further holders is silent while the next registrar saves, and then takes
// over.
TEST(CheckpointTurnover, NeverServesAListThatALaterRegistrarHasReplaced) {
  constexpr MachineId kMachines = 12;
  std::array<int, 4> staged{};
  for (int seed = 0; seed < 1200; ++seed) {
    enum Moment : std::uint8_t { kDrainsBegin, kDrainsEnd, kFirstSave, kDropGivenUp };
    const auto moment = static_cast<Moment>(seed % 4);
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", moment " << seed % 4);
    Story story(seed, kMachines, 1, {300});
    const MachineId first = story.registrar(0);
    Layout layout(story.directory());
    layout.set_state(first, MachineState::kCrashed);
    const std::set<StoreId> next = layout.holders(story.name).stores;
    for (const StoreId store : next) layout.set_state(store.machine, MachineState::kCrashed);
    const MachineId last = layout.head(story.name).registrar.machine;
    const auto saver = static_cast<MachineId>(story.below(kMachines));
    const MachineId partner = (saver + kMachines / 2) % kMachines;
    if (layout.failed({saver}) || layout.failed({partner}) || saver == last || partner == last)
      continue;
    const auto set_all = [&](Readiness readiness) {
      for (const StoreId store : next) story.set_readiness(store.machine, readiness);
    };

    story.has_slow_paths = story.below(2) == 0;
    if (moment != kFirstSave) story.finish(story.save(1, saver));
    set_all(Readiness::kDraining);
    if (moment != kDrainsBegin) story.run();
    if (moment == kDrainsEnd) set_all(Readiness::kReady);
    if (moment == kFirstSave) story.save(1, saver);
    if (moment == kDropGivenUp) story.drop(partner);
    story.receivers.clear();
    while (!story.receivers.contains(last)) ASSERT_TRUE(story.step());
    story.run(static_cast<int>(story.below(8)));
    story.silence(last, true);
    if (moment == kDropGivenUp) {
      story.kill(partner);
      story.run();
    }
    set_all(Readiness::kReady);
    story.crash(first);
    if (moment < kFirstSave) story.run();
    story.silence(partner, true);  // so that it keeps its old copy
    const bool is_saved = story.finish(story.save(2, saver)) == Outcome::kDone;
    for (const StoreId store : next) story.crash(store.machine);
    for (const MachineId machine : {last, partner}) story.silence(machine, false);
    story.run();
    const ModelCall& restore = story.restore(saver);
    story.run();
    const std::int64_t step = story.restored(restore);
    EXPECT_TRUE(!is_saved || step == 2 || step == Story::kMissing) << "restored step " << step;
    ++staged.at(moment);
  }
  EXPECT_GT(std::ranges::min(staged), 50);
}

// The savers' stores cannot reach the registrar until a later call has been made.
TEST(CheckpointTurnover, NeverLetsACapturedSaveLandAfterACallThatKnewOfItsEnd) {
  for (int seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 8, 1, {300, 8});
    story.saves_in_background = true;
    ASSERT_EQ(story.finish(story.save(1, 2)), Outcome::kDone);
    story.silence(0, true);
    ModelCall& late = story.save(2);
    story.run();
    ASSERT_FALSE(late.members[0].window->lent || late.members[1].window->lent);
    if (story.below(2) == 0) story.join();
    late.revoked = seed % 2 == 0;
    if (!late.revoked) story.kill(0);
    while (late.outcome == Outcome::kNone) ASSERT_TRUE(story.step());
    const auto heir = static_cast<Rank>(1 + story.below(2));
    const ModelCall& later = seed % 3 == 0   ? story.restore(heir)
                             : seed % 3 == 1 ? story.save(3, heir)
                                             : story.drop(heir);
    story.run(static_cast<int>(story.below(100)));
    story.silence(0, false);
    ASSERT_EQ(story.finish(later), Outcome::kDone);
    const std::array<std::int64_t, 3> expected{1, 3, Story::kMissing};
    ASSERT_EQ(story.settled_step(), expected.at(seed % 3));
  }
}

TEST(CheckpointTurnover, CapturesWhicheverOtherMachineIsSilent) {
  for (MachineId silent = 1; silent < 8; ++silent) {
    Story story(1, 8, 1, {200'000});
    story.saves_in_background = true;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.silence(silent, true);
    const ModelCall& save = story.save(2);
    story.run();
    EXPECT_FALSE(save.members[0].window->lent) << "machine " << silent;
    story.expel(silent);
    EXPECT_EQ(story.finish(save), Outcome::kDone);
    EXPECT_EQ(story.settled_step(), 2);
  }
}

TEST(CheckpointTurnover, RestoresWithoutASilentHolderOfOneCopy) {
  int passed = 0;
  for (int seed = 0; seed < 200; ++seed) {
    Story story(seed, 8, 1, {200'000});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    if (story.registrar(0) == 4 || story.registrar(1) == 4 || story.registrar(2) == 4) continue;
    const ModelCall& restore = story.restore(0);
    story.run(seed % 12);
    story.silence(4, true);
    story.run();
    ASSERT_EQ(story.restored(restore), 1);
    ASSERT_EQ(story.finish(story.save(2)), Outcome::kDone);
    story.silence(4, false);
    ASSERT_EQ(story.settled_step(), 2);
    ++passed;
  }
  EXPECT_GT(passed, 100);
}

struct Cost {
  double records = 0;
  double bytes = 0;
};

// Of all calls, for each name, and of the average loss and join. Each machine has as many names.
std::map<std::string, Cost> costs_with(MachineId machines) {
  Story story(1, machines, 1, {1000, 1000});
  const int names = 4 * static_cast<int>(machines);
  std::map<std::string, Cost> costs;
  const auto measure = [&](const std::string& what, int times, const auto& act) {
    story.records = story.bytes_between_machines = 0;
    for (int i = 0; i < times; ++i, story.run()) {
      story.name = name_of(i);
      act(static_cast<Rank>(i));
    }
    costs[what] = {static_cast<double>(story.records) / times,
                   static_cast<double>(story.bytes_between_machines) / times};
  };
  measure("save", names, [&](Rank i) { story.save(1, i); });
  measure("restore", names, [&](Rank i) { story.restore(i); });
  measure("join", 4, [&](Rank) { story.join(); });
  measure("loss", 4, [&](Rank i) { story.crash(3 * i); });
  measure("drop", names, [&](Rank i) { story.drop(i); });
  EXPECT_EQ(story.memory(), 0);
  return costs;
}

TEST(CheckpointTurnover, CostsNoMoreAmongFourTimesTheMachines) {
  const auto few = costs_with(24);
  for (const auto& [what, cost] : costs_with(96)) {
    const Cost& before = few.at(what);
    std::cout << what << ": " << before.records << " and " << cost.records << " records, "
              << before.bytes << " and " << cost.bytes << " bytes\n";
    EXPECT_GT(before.records, 0) << what;
    EXPECT_LT(cost.records, 1.5 * before.records) << what;
    EXPECT_LT(cost.bytes, 1.5 * before.bytes) << what;
  }
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
