// Checkpoints while the job has set a silent machine aside, and when that returns.
#include <gtest/gtest.h>

#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

int seeds(int usual) {
  const char* given = std::getenv("CHECKPOINT_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return given == nullptr ? usual : std::stoi(given);
}

// A job of single ranks, with a folder if the seed is odd.
struct Absences : Story {
  Absences(int seed, MachineId count, std::size_t segments, disk::ModelFiles& folder)
      : Story(seed, count, 1, std::vector<std::size_t>(segments, 900),
              seed % 2 == 0 ? nullptr : &folder),
        has_folder(seed % 2 != 0) {
    saves_in_background = below(2) == 0;
  }

  void run_a_while() { run(static_cast<int>(below(below(2) == 0 ? 20 : 120))); }
  MachineId any_machine() { return group(static_cast<Rank>(below(directory().ranks())))[0]; }
  // Of a group that has no rank there.
  Rank first_beside(MachineId machine) {
    while (true) {
      const Rank first = any_machine();
      if (std::ranges::count(group(first), machine) == 0) return first;
    }
  }
  void set_aside(MachineId machine) {
    silence(machine, true);
    run_a_while();
    change_seat(machine);
  }
  void bring_back(MachineId machine) {
    silence(machine, false);
    run_a_while();
    change_seat(machine);
  }

  const bool has_folder;
};

// One machine after another, each at any moment of a call.
TEST(CheckpointAbsences, HoldUpNoCallOfOtherMachines) {
  for (int seed = 0; seed < seeds(400); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(seed, 3 + seed % 5, 1 + seed / 2 % 2, folder);
    story.writes_off_failures = true;
    std::int64_t saved = Story::kMissing;
    for (std::int64_t step = 1; step < 12;) {
      const MachineId absent = story.any_machine();
      for (int calls = 0; calls < 3; ++calls, ++step) {
        const Rank first = story.first_beside(absent);
        const auto draw = story.below(story.has_folder && saved > 0 ? 6 : 5);
        const ModelCall& call = draw < 2    ? story.save(step, first)
                                : draw < 4  ? story.restore(first)
                                : draw == 4 ? story.drop(first)
                                            : story.sync(first);
        story.run_a_while();
        if (story.below(3) == 0) story.pass_time(timing::kWriteEvery);
        if (calls == 0) story.set_aside(absent);
        if (calls == 2 && story.below(2) == 0) story.bring_back(absent);
        while (call.outcome == Outcome::kNone) ASSERT_TRUE(story.step()) << "step " << step;
        if (call.task == Task::kRestore) {
          ASSERT_EQ(story.restored(call), saved);
        } else {
          ASSERT_EQ(call.outcome, Outcome::kDone) << "step " << step;
        }
        if (call.task == Task::kSave) saved = step;
        if (call.task == Task::kDrop) saved = Story::kMissing;
      }
      if (story.directory().is_aside(absent)) story.bring_back(absent);
      // Three absences with no rest between them would call for a census, which may wait.
      if (step % 2 == 0 && story.below(2) == 0) continue;
      ASSERT_EQ(story.settled_step(), saved);
      ASSERT_TRUE(saved > 0 || story.status().empty()) << "a name that was dropped seems lost";
    }
    story.run();
    story.close();
    story.run();
    ASSERT_TRUE(story.close());
    ASSERT_FALSE(story.has_given_up() || HasFailure());
  }
}

TEST(CheckpointAbsences, HaveTheirCopiesMadeAgainAtOnce) {
  for (int seed = 0; seed < seeds(300); seed += 2) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(seed, 4 + seed % 5, 2, folder);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const MachineId absent = story.any_machine();
    story.set_aside(absent);
    story.run();
    story.crash(story.first_beside(absent));
    const ModelCall& restore = story.restore(story.first_beside(absent));
    story.run();
    ASSERT_EQ(story.restored(restore), 1);
  }
}

// Each has a copy of another segment, and any of them may hold the list.
TEST(CheckpointAbsences, OfTwoTogetherHoldUpNothing) {
  for (int seed = 0; seed < seeds(600); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(seed, 7 + seed % 3, 2, folder);
    const auto first = static_cast<Rank>(story.below(story.machines));
    const std::vector<Rank> absent = story.group(first);
    const Rank other = (first + 2) % story.machines;
    ASSERT_EQ(story.finish(story.save(1, first)), Outcome::kDone);
    const bool saves = story.below(2) == 0;
    const ModelCall& call = saves ? story.save(2, other) : story.restore(other);
    story.run_a_while();
    for (const Rank machine : absent) story.silence(machine, true);
    for (const Rank machine : absent) story.set_aside(machine);
    ASSERT_EQ(story.finish(call), Outcome::kDone);
    story.run();
    story.crash((first + 4 + story.below(story.machines - 4)) % story.machines);
    const ModelCall& restore = story.restore(other);
    story.run();
    ASSERT_EQ(story.restored(restore), saves ? 2 : 1);
    for (const Rank machine : absent) story.bring_back(machine);
    ASSERT_EQ(story.finish(story.save(3, first)), Outcome::kDone);
    const ModelCall& last = story.restore(other);
    story.run();
    ASSERT_EQ(story.restored(last), 3);
  }
}

// The other copy is lost before it can be made again.
TEST(CheckpointAbsences, KeepTheOnlyCopy) {
  for (int seed = 0; seed < seeds(300); seed += 2) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(seed, 8, 1, folder);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const MachineId absent = seed % 4 == 0 ? 0 : 4;
    story.set_aside(absent);
    story.run_a_while();
    story.crash(4 - absent);
    const ModelCall& restore = story.restore(1);
    story.run();
    story.bring_back(absent);
    story.run();
    ASSERT_EQ(story.restored(restore), 1);
    ASSERT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointAbsences, LetOthersGoAheadOfACallOfTheirOwnRanks) {
  for (int seed = 0; seed < seeds(600); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(seed, 4 + seed % 3, 2, folder);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const bool saves = story.below(2) == 0;
    const ModelCall& own = saves ? story.save(2) : story.restore(0);
    story.run_a_while();
    const auto absent = static_cast<MachineId>(story.below(2));
    story.set_aside(absent);
    ASSERT_EQ(story.finish(story.save(3, 2)), Outcome::kDone);
    story.bring_back(absent);
    ASSERT_EQ(story.finish(own), Outcome::kDone);
    ASSERT_TRUE(saves || story.restored(own) == 1 || story.restored(own) == 3);
    const std::int64_t step = story.settled_step();
    ASSERT_TRUE(step == 3 || (saves && step == 2));
  }
}

// The absentee may be mistaken for silent, and run on. Meanwhile calls are revoked, machines join,
// and any number crash, so lists are made again from what is left.
TEST(CheckpointAbsences, NeverContradictWhatACallHasReturned) {
  std::map<bool, int> restores;
  for (int seed = 0; seed < seeds(1500); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(2 * seed, 4 + seed % 9, 1 + seed % 2, folder);
    story.writes_off_failures = seed % 3 == 0;
    std::size_t living = story.machines;
    std::set<std::int64_t> possible{Story::kMissing};
    const auto learn = [&](const ModelCall& call) {
      if (call.task == Task::kSave) possible.insert(call.step);
      if (call.outcome != Outcome::kDone) return;
      EXPECT_TRUE(call.task == Task::kDrop || possible.contains(call.step)) << call.step;
      possible = {call.task == Task::kDrop ? Story::kMissing : call.step};
    };
    for (std::int64_t step = 1; step < 10 && living > 3;) {
      const MachineId absent = story.any_machine();
      const auto aside_in = story.below(3);
      for (std::uint64_t index = 0; index < 3; ++index, ++step) {
        const Rank first = index == 0 ? story.any_machine() : story.first_beside(absent);
        ModelCall& call = story.below(6) == 0 ? story.drop(first) : story.save(step, first);
        story.run_a_while();
        if (index == aside_in) story.set_aside(absent);
        if (index == aside_in && story.below(4) == 0) story.silence(absent, false);
        if (story.below(10) == 0) living += story.join() != 0 ? 1 : 0;
        call.revoked = call.task == Task::kSave && story.below(4) == 0;
        story.run();
        if (call.outcome == Outcome::kNone) story.silence(absent, false);
        ASSERT_NE(story.finish(call), Outcome::kNone);
        learn(call);
      }
      const bool returns_first = story.below(3) == 0;
      if (returns_first) story.bring_back(absent);
      if (returns_first) story.run_a_while();
      const auto losses = story.below(living - 1);
      for (auto left = losses; left > 0; --left, --living) {
        MachineId victim = absent;
        while (victim == absent) victim = story.any_machine();
        story.crash(victim);
      }
      const ModelCall& restore = story.restore(story.any_machine());
      story.run_a_while();
      if (!returns_first) story.bring_back(absent);
      story.run();
      const bool is_found = story.restored(restore) != Story::kMissing;
      ASSERT_TRUE(is_found || losses > 1 || possible.contains(Story::kMissing));
      ++restores[is_found];
      is_found ? learn(restore) : void(possible = {Story::kMissing});
    }
    ASSERT_FALSE(HasFailure());
  }
  EXPECT_GT(std::min(restores[false], restores[true]), 300);
}

// It is silent from any moment of the second save, and hears no more from that registrar.
TEST(CheckpointAbsences, VouchForNothingThatTheyHeldBefore) {
  constexpr MachineId kMachines = 12;
  for (int seed = 0; seed < seeds(1000); seed += 2) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Absences story(seed, kMachines, 1, folder);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.save(2);
    story.run(seed / 20 % 60);
    const MachineId absent = seed % 4 == 0 ? 0 : 6;
    story.silence(absent, true);
    story.change_seat(absent);
    story.kill(0);
    ASSERT_EQ(story.finish(story.save(3, 1)), Outcome::kDone);
    Layout layout(story.directory());
    layout.set_seat_changes(1);
    std::set<MachineId> lost;
    for (const StoreId store : layout.holders(story.name).stores) lost.insert(store.machine);
    for (MachineId id = 0; id < kMachines; ++id) {
      if (id != absent && (lost.contains(id) || story.memory(id) > 0)) story.crash(id);
    }
    story.bring_back(absent);
    ASSERT_EQ(story.settled_step(), Story::kMissing);
  }
}

// A known issue. No save has passed the absentee over, but the census cannot tell.
TEST(CheckpointAbsences, DISABLED_KeepTheOnlyCopyWhoseListIsLostToo) {
  constexpr MachineId kMachines = 12;
  int tried = 0;
  for (int seed = 0; seed < 40; seed += 2) {
    disk::ModelFiles folder;
    Absences story(seed, kMachines, 1, folder);
    const std::set<StoreId> listers = Layout(story.directory()).holders(story.name).stores;
    if (listers.contains({6})) continue;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.silence(6, true);
    story.change_seat(6);
    story.crash(0);
    for (const StoreId store : listers) story.crash(store.machine);
    story.run();
    story.bring_back(6);
    ASSERT_EQ(story.settled_step(), 1);
    ++tried;
  }
  EXPECT_GT(tried, 5);
}

TEST(CheckpointAbsences, AreAskedForOnlyByThoseThatSaveRestoreOrHoldACopy) {
  Story story(1, 4, 1, {8});
  story.finish(story.call(Task::kRead, {0}, {Contents{}}));
  story.finish(story.drop(1));
  EXPECT_EQ(story.stores_in_use(), 0);
  story.finish(story.restore(1));
  EXPECT_EQ(story.stores_in_use(), 1);
  story.finish(story.save(1));
  EXPECT_EQ(story.stores_in_use(), 3);
}

TEST(CheckpointAbsences, LeaveTheNamesSpreadEvenly) {
  constexpr MachineId kMachines = 4;
  Story story(1, kMachines, 1, {8});
  for (int i = 0; i < 200; ++i) {
    story.name = Name::of("member-" + std::to_string(i));
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  }
  for (MachineId turn = 0; turn < 2 * 2 * kMachines; ++turn) {
    story.change_seat(turn / 2 % kMachines);
    story.run();
  }
  for (MachineId machine = 0; machine < kMachines; ++machine)
    EXPECT_GT(story.names_at(machine), 30);
  EXPECT_EQ(story.status().size(), 200);
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
