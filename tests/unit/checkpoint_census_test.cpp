// Checkpoints whose list is lost with all the machines that had it.
#include <gtest/gtest.h>

#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr MachineId kMachines = 12;

std::set<MachineId> listers_of(const Story& story) {
  std::set<MachineId> all;
  for (const StoreId store : Layout(story.directory()).holders(story.name).stores)
    all.insert(store.machine);
  return all;
}

// Each of the first six machines has a segment, whose second copy is six further on.
TEST(CheckpointCensus, FindsACheckpointWhoseCopiesSurvive) {
  int found = 0;
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, std::vector<std::size_t>(6, 900));
    ASSERT_EQ(story.finish(story.save(1, seed % 5)), Outcome::kDone);
    ASSERT_EQ(story.finish(story.save(2)), Outcome::kDone);
    const std::set<MachineId> lost = listers_of(story);
    const bool survives =
        std::ranges::none_of(lost, [&](MachineId id) { return lost.contains(id + 6); });
    for (const MachineId machine : lost)
      seed % 2 == 0 ? story.crash(machine) : story.expel(machine);
    if (seed % 2 != 0) story.run();
    const bool is_dropped = seed % 3 == 0;
    ASSERT_TRUE(!is_dropped || story.finish(story.drop(0)) == Outcome::kDone);
    const ModelCall& restore = story.restore(1);
    story.run();
    ASSERT_EQ(story.restored(restore), survives && !is_dropped ? 2 : Story::kMissing);
    ASSERT_EQ(story.settled_step(), story.restored(restore));
    found += survives ? 1 : 0;
  }
  EXPECT_GT(found, 100);
}

// Other ranks replace it, while one of its holders may be silent. Their copies are lost too.
TEST(CheckpointCensus, NeverBringsBackACheckpointThatWasReplaced) {
  int replaced = 0;
  for (int seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    std::set<MachineId> lost = listers_of(story);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const bool is_silent = seed % 2 == 0 && !lost.contains(6);
    if (is_silent) story.silence(6, true);
    const ModelCall& save = story.save(2, 1);
    for (int left = seed / 20; left > 0 && save.outcome == Outcome::kNone; --left) story.step();
    const bool is_replaced = save.outcome == Outcome::kDone;
    lost.insert({1, 7});
    if (seed % 4 == 0) lost.insert(0);
    for (const MachineId machine : lost) story.crash(machine);
    if (is_silent) story.silence(6, false);
    const std::int64_t step = story.settled_step();
    ASSERT_TRUE(step == Story::kMissing || (step == 1 && !is_replaced));
    replaced += is_replaced ? 1 : 0;
  }
  EXPECT_GT(replaced, 300);
}

// Otherwise they would vouch for the old save, if the new list were lost too.
TEST(CheckpointCensus, ASaveAfterALostListWaitsForTheOldHolders) {
  int tried = 0;
  for (int seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    const std::set<MachineId> lost = listers_of(story);
    if (lost.contains(0) || lost.contains(6)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    for (const MachineId holder : {0, 6}) story.silence(holder, true);
    for (const MachineId machine : lost) story.crash(machine);
    const ModelCall& save = story.save(2, 1);
    ASSERT_EQ(story.finish(save), Outcome::kNone);
    for (const MachineId holder : {0, 6}) story.silence(holder, false);
    ASSERT_EQ(story.finish(save), Outcome::kDone);
    ASSERT_EQ(story.settled_step(), 2);
    ++tried;
  }
  EXPECT_GT(tried, 20);
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
