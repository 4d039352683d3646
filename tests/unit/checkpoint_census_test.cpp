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

// Whether the ranks from `first` on would keep a copy of each segment.
bool spares_a_copy(const Story& story, const std::set<MachineId>& lost, Rank first) {
  return std::ranges::none_of(story.group(first), [&](MachineId id) {
    return lost.contains(id) && lost.contains((id + kMachines / 2) % kMachines);
  });
}

// Goes on to any moment of a call, or to a few steps after it.
void run_into(Story& story, const ModelCall& call) {
  for (auto left = story.below(150); left > 0 && call.outcome == Outcome::kNone; --left)
    story.step();
  story.run(static_cast<int>(story.below(8)));
}

TEST(CheckpointCensus, KeepsTheOldSaveOrTheNewAtEveryMomentOfASave) {
  std::map<std::pair<Outcome, std::int64_t>, int> endings;
  for (int seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, std::vector<std::size_t>(1 + seed % 5, 900));
    story.saves_in_background = seed % 2 == 0;
    const Rank first = seed % 3 == 0 ? story.below(kMachines) : 0;
    const std::set<MachineId> lost = listers_of(story);
    if (!spares_a_copy(story, lost, 0) || !spares_a_copy(story, lost, first)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const ModelCall& save = story.save(2, first);
    run_into(story, save);
    const Outcome before = save.outcome;
    story.kill(first);
    for (const MachineId machine : lost) seed % 7 < 4 ? story.crash(machine) : story.expel(machine);
    const std::int64_t step = story.settled_step();
    ASSERT_TRUE(step == 2 || (step == 1 && before != Outcome::kDone)) << step;
    ++endings[{before, step}];
  }
  ASSERT_EQ(endings.size(), 3);
  for (const auto& [ending, count] : endings) EXPECT_GT(count, 50);
}

TEST(CheckpointCensus, KeepsAFirstSaveFromTheMomentThatItReturns) {
  int tried = 0;
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    const std::set<MachineId> lost = listers_of(story);
    if (lost.contains(0)) continue;
    for (const ModelCall& save = story.save(1); save.outcome != Outcome::kDone;)
      ASSERT_TRUE(story.step());
    for (const MachineId machine : lost) story.crash(machine);
    ASSERT_EQ(story.settled_step(), 1);
    ++tried;
  }
  EXPECT_GT(tried, 100);
}

// Its first copy is whole, and there is no room for the second.
TEST(CheckpointCensus, NeverFinishesASaveThatWasRefused) {
  int tried = 0;
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    story.saves_in_background = true;
    const std::set<MachineId> lost = listers_of(story);
    if (lost.contains(0) || lost.contains(6)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    for (MachineId id = 1; id < kMachines; ++id) story.limit_memory(id, story.memory(id));
    for (const ModelCall& save = story.save(2); save.outcome != Outcome::kNoMemory;)
      ASSERT_TRUE(story.step());
    story.crash(6);
    for (const MachineId machine : lost) story.crash(machine);
    for (MachineId id = 1; id < kMachines; ++id) story.limit_memory(id, 1 << 20);
    ASSERT_EQ(story.settled_step(), 1);
    ++tried;
  }
  EXPECT_GT(tried, 100);
}

// Saves by changing ranks are revoked or pass silent holders over. Twice, the list is lost with any
// number of other machines.
TEST(CheckpointCensus, NeverContradictsWhatACallHasReturned) {
  int kept = 0;
  for (int seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, std::vector<std::size_t>(1 + seed % 2, 900));
    story.saves_in_background = seed % 3 == 0;
    Layout layout(story.directory());
    std::set<std::int64_t> possible;
    const auto learn = [&](const ModelCall& call) {
      if (call.task == Task::kSave) possible.insert(call.step);
      if (call.outcome == Outcome::kMissing) possible.clear();
      if (call.outcome != Outcome::kDone) return;
      EXPECT_TRUE(possible.contains(call.step));
      possible = {call.step};
    };
    const auto any_living = [&] { return story.group(story.below(kMachines))[0]; };
    for (std::int64_t step = 1; step < 6 && layout.failed_machines().size() < 6;) {
      const MachineId silent = story.below(2) == 0 ? story.group(6)[0] : any_living();
      for (int left = 3; left-- > 0; ++step) {
        ModelCall& save = story.save(step, story.below(2));
        story.run(static_cast<int>(story.below(40)));
        story.silence(silent, story.below(2) == 0);
        save.revoked = story.below(4) == 0;
        left == 0 ? story.run(static_cast<int>(story.below(120))) : story.run();
        if (left > 0 && save.outcome == Outcome::kNone) {
          story.silence(silent, false);
          story.run();
        }
        learn(save);
      }
      std::set<MachineId> lost = layout.failed_machines();
      for (const StoreId store : layout.holders(story.name).stores) lost.insert(store.machine);
      for (auto more = story.below(8); more > 0 && lost.size() < 9; --more)
        lost.insert(any_living());
      if (lost.size() > 10) break;
      for (const MachineId machine : lost) {
        if (story.is_alive(machine)) story.crash(machine);
        layout.set_state(machine, MachineState::kCrashed);
      }
      story.silence(silent, false);
      story.run();
      const ModelCall& restore = story.restore(0);
      story.run();
      kept += story.restored(restore) != Story::kMissing ? 1 : 0;
      learn(restore);
    }
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_GT(kept, 750);
}

// The survivor is cut off before or during the second save, until the others have crashed. If it is
// left alone, it has received the same as without the third, so it can never give its copy or
// draft.
TEST(CheckpointCensus, TrustsNoHolderThatASaveMayHavePassedOver) {
  int tried = 0;
  for (int seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    const std::set<MachineId> listers = listers_of(story);
    if (listers.contains(6)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.save(2);
    story.run(seed / 20);
    story.silence(6, true);
    story.run();
    if (story.finish(story.save(3)) != Outcome::kDone) continue;
    for (MachineId id = 0; id < kMachines; ++id) {
      if (id != 6 && (seed % 2 == 0 || listers.contains(id) || story.memory(id) > 0))
        story.crash(id);
    }
    story.silence(6, false);
    ASSERT_EQ(story.settled_step(), Story::kMissing);
    ++tried;
  }
  EXPECT_GT(tried, 100);
}

// Two silent machines keep a draft of each segment of the second save.
TEST(CheckpointCensus, NeverFinishesASaveThatWasGivenUpBeforeALaterOne) {
  int tried = 0;
  for (int seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900, 900});
    std::set<MachineId> lost = listers_of(story);
    if (lost.contains(2) || lost.contains(9)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    ModelCall& save = story.save(2, 2);
    story.run(20 + seed % 20);
    for (const MachineId holder : {2, 9}) story.silence(holder, true);
    save.revoked = true;
    story.run();
    if (story.finish(story.save(3)) != Outcome::kDone) continue;
    lost.insert({0, 1, 6, 7});
    for (const MachineId machine : lost) story.crash(machine);
    for (const MachineId holder : {2, 9}) story.silence(holder, false);
    ASSERT_EQ(story.settled_step(), Story::kMissing);
    ++tried;
  }
  EXPECT_GT(tried, 300);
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

// The restore comes as soon as they are, while some records lag far behind.
TEST(CheckpointCensus, FindsACheckpointWheneverItsListersAreWrittenOff) {
  int tried = 0;
  for (int seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {900});
    story.writes_off_failures = true;
    const std::set<MachineId> lost = listers_of(story);
    if (lost.contains(0) || lost.contains(6)) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    for (const MachineId machine : lost) story.crash(machine);
    while (!story.has_written_off_all()) ASSERT_TRUE(story.step());
    const ModelCall& restore = story.restore(1);
    story.run();
    ASSERT_EQ(story.restored(restore), 1);
    ++tried;
  }
  EXPECT_GT(tried, 200);
}

TEST(CheckpointCensus, IsNotTakenForFailuresThatAreWrittenOff) {
  for (const bool is_written_off : {false, true}) {
    Story story(1, kMachines, 1, {900});
    story.writes_off_failures = is_written_off;
    for (const MachineId machine : listers_of(story)) story.crash(machine);
    story.run();
    story.receivers.clear();
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    EXPECT_EQ(story.receivers.size() == kMachines - 3, !is_written_off);
  }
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
