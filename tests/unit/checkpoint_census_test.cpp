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

// A rank of machine 0 saves, so the second copy is on machine 6.
TEST(CheckpointCensus, TrustsALoneCopyUnlessASaveHasPassedItOver) {
  int tried = 0;
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    std::set<MachineId> lost = listers_of(story);
    if (lost.contains(6)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const bool is_passed_over = seed % 2 == 0;
    story.silence(6, true);
    ASSERT_TRUE(!is_passed_over || story.finish(story.save(2)) == Outcome::kDone);
    for (MachineId id = 0; id < kMachines; ++id) {
      if (id != 6 && (story.memory(id) > 0 || seed % 4 == 0)) lost.insert(id);
    }
    for (const MachineId machine : lost) story.crash(machine);
    story.silence(6, false);
    ASSERT_EQ(story.settled_step(), is_passed_over ? Story::kMissing : 1);
    ++tried;
  }
  EXPECT_GT(tried, 100);
}

// The holders are silent from before the drop until its registrar and all of a later list are gone.
TEST(CheckpointCensus, ADropWhoseRankDiedLeavesNoWitness) {
  int tried = 0;
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    const auto lists = [all = listers_of(story)](MachineId id) { return all.contains(id); };
    if (lists(0) || lists(6)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    for (const MachineId holder : {0, 6}) story.silence(holder, true);
    story.finish(story.drop(1));
    story.kill(1);
    story.run();
    story.crash(story.registrar(0));
    const bool is_replaced = story.finish(story.save(2, 2)) == Outcome::kDone;
    for (MachineId id = 0; id < kMachines; ++id) {
      if (id % 6 != 0) story.crash(id);
    }
    for (const MachineId holder : {0, 6}) story.silence(holder, false);
    ASSERT_TRUE(story.settled_step() == Story::kMissing || !is_replaced);
    ++tried;
  }
  EXPECT_GT(tried, 50);
}

TEST(CheckpointCensus, MissesAnUnwrittenSaveThatLeftNoCopyAndNoList) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Story story(seed, kMachines, 1, {900}, &folder);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const bool is_written = seed % 2 == 0;
    ASSERT_TRUE(!is_written || story.finish(story.sync(0)) == Outcome::kDone);
    std::set<MachineId> lost = listers_of(story);
    lost.insert({0, 6});
    for (const MachineId machine : lost) story.crash(machine);
    story.run();
    story.close();
    story.run();
    ASSERT_TRUE(story.close());
    ASSERT_EQ(story.has_given_up(), !is_written);
  }
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
