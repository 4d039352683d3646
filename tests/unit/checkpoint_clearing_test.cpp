// Old copies leave a machine to make room for its captures.
#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::int64_t kSegment = 3 * kPieceBytes;
constexpr MachineId kMachines = 12;

// Two ranks on each of the first two machines have saved, and those have room for `spare` more.
struct CrampedStory : Story {
  CrampedStory(int seed, std::int64_t spare)
      : Story(seed, kMachines, 2, std::vector<std::size_t>(4, kSegment)) {
    is_incompressible = saves_in_background = keeps_room_for_captures = true;
    least_claimed = 0;
    EXPECT_EQ(finish(save(1)), Outcome::kDone);
    for (const MachineId id : {0, 1}) limit_memory(id, (2 + spare) * kSegment);
  }

  bool offer(std::int64_t step) { return make_room(name, {0, 1, 2, 3}, all_at(step)); }
  // Returns how many offers it took.
  int offer_until_it_goes_on(std::int64_t step) {
    int offers = 1;
    for (; !offer(step) && offers < 1000; ++offers) {
      run(static_cast<int>(below(400)));
      pass_time(1s);
    }
    return offers;
  }
};

bool has_made_nobody_wait(const ModelCall& save) {
  return Time(save.members[0].result.facts.pause_ns) != Time::max();
}

TEST(CheckpointClearing, OnlyTheCopiesInTheWayLeaveAndThenNoRankWaits) {
  for (int seed = 0; seed < 90; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const int spare = seed % 3;
    CrampedStory story(seed, spare);
    for (int step = 2; step < 5; ++step) {
      ASSERT_LT(story.offer_until_it_goes_on(step), 1000);
      for (const MachineId id : {0, 1}) ASSERT_EQ(story.memory(id), spare * kSegment);
      const ModelCall& save = story.save(step);
      ASSERT_EQ(story.finish(save), Outcome::kDone);
      ASSERT_TRUE(has_made_nobody_wait(save));
      ASSERT_EQ(story.settled_step(), step);
    }
  }
}

TEST(CheckpointClearing, LosingTheRanksAndAnyMachineAtAnyStepLeavesTheSave) {
  for (int seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CrampedStory story(seed, seed % 2);
    for (MachineId id = 2; id < kMachines; ++id) {
      if (id % 3 == 0) story.limit_memory(id, story.memory(id) + story.below(4) * kSegment);
    }
    for (int offers = 0; offers < 3; ++offers) {
      story.offer(2);
      story.run(static_cast<int>(story.below(90)));
    }
    if (seed % 4 < 2) story.kill(story.below(4));
    story.strike(static_cast<Fault>(story.below(3)), story.below(kMachines), nullptr);
    const ModelCall& restore = story.restore(story.below(2 * kMachines));
    story.run();
    ASSERT_EQ(story.restored(restore), 1);
    ASSERT_EQ(story.settled_step(), 1);
    ASSERT_FALSE(HasFailure());
  }
}

TEST(CheckpointClearing, ASaveFollowsTheLossOfAnyOtherMachine) {
  for (int seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CrampedStory story(seed, 0);
    story.offer(2);
    story.run(static_cast<int>(story.below(160)));
    story.strike(static_cast<Fault>(story.below(3)), 2 + story.below(kMachines - 2), nullptr);
    if (seed % 4 != 0) {  // or else it is wanted at once
      ASSERT_LT(story.offer_until_it_goes_on(2), 1000);
    }
    ASSERT_EQ(story.finish(story.save(2)), Outcome::kDone);
    ASSERT_EQ(story.settled_step(), 2);
    ASSERT_FALSE(HasFailure());
  }
}

// The machine may have an old copy, a booking or the list.
TEST(CheckpointClearing, SavesGoOnWhileOneMachineAfterAnotherIsSetAside) {
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    CrampedStory story(seed, seed % 2);
    story.writes_off_failures = true;
    for (int step = 2; step < 6; ++step) {
      const MachineId absent = 2 + story.below(kMachines - 2);
      const auto offer_for_a_while = [&] {
        story.offer(step);
        story.run(static_cast<int>(story.below(150)));
      };
      for (const bool is_silent : {true, false}) {
        offer_for_a_while();
        story.silence(absent, is_silent);
        offer_for_a_while();
        story.change_seat(absent);
      }
      ASSERT_LT(story.offer_until_it_goes_on(step), 1000);
      ASSERT_EQ(story.finish(story.save(step)), Outcome::kDone);
      ASSERT_EQ(story.settled_step(), step);
    }
  }
}

// Twelve groups, each on its machine, and room in the job for only three or four saves at once.
TEST(CheckpointClearing, SavesThatAreAllDueAtOnceNeitherWaitNorFailNorWasteBytes) {
  constexpr std::int64_t kSize = 32 * kPieceBytes;
  for (int seed = 0; seed < 3; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 2, {kSize, kSize});
    story.is_incompressible = story.saves_in_background = story.keeps_room_for_captures = true;
    story.has_slow_paths = false;
    story.least_claimed = 0;
    for (MachineId id = 0; id < kMachines; ++id) story.limit_memory(id, 5 * kSize + kSize / 2);
    for (int step = 1; step < 3; ++step) {
      const std::vector<Contents> contents = story.all_at(step);
      std::map<Rank, const ModelCall*> saves;
      story.bytes_between_machines = 0;
      for (int offers = 0; saves.size() < kMachines; ++offers) {
        ASSERT_LT(offers, 300);
        for (Rank first = 0; first < 2 * kMachines; first += 2) {
          const Name name = Name::of(std::to_string(first));
          if (saves.contains(first) || !story.make_room(name, {first, first + 1}, contents))
            continue;
          ModelCall& save = story.save(step, first);
          save.own_name = name;
          saves[first] = &save;
        }
        story.run(1500);
        story.pass_time(1s);
      }
      story.run();
      for (const auto& [first, save] : saves)
        ASSERT_TRUE(save->outcome == Outcome::kDone && has_made_nobody_wait(*save));
      // A move and a copy at the most, and the first piece of each move that was refused.
      EXPECT_LT(story.bytes_between_machines, kMachines * story.bytes() * 9 / 4);
    }
  }
}

TEST(CheckpointClearing, ALoneSaveTakesTheRoomKeptOnEmptyMachinesRatherThanWait) {
  CrampedStory story(1, 0);
  for (MachineId id = 2; id < kMachines; ++id)
    story.limit_memory(id, story.memory(id) + 2 * kSegment + kSegment / 2);
  ASSERT_LT(story.offer_until_it_goes_on(2), 1000);
  const ModelCall& save = story.save(2);
  ASSERT_EQ(story.finish(save), Outcome::kDone);
  EXPECT_TRUE(has_made_nobody_wait(save));
}

TEST(CheckpointClearing, WithNoRoomAnywhereTheSaveIsTriedAndFails) {
  CrampedStory story(1, 0);
  for (MachineId id = 2; id < kMachines; ++id) story.limit_memory(id, story.memory(id));
  ASSERT_LT(story.offer_until_it_goes_on(2), 1000);
  EXPECT_EQ(story.finish(story.save(2)), Outcome::kNoMemory);
  EXPECT_EQ(story.settled_step(), 1);
}

TEST(CheckpointClearing, CopiesTakeTheRoomForCapturesOnlyIfThereIsNoOther) {
  for (const bool has_other : {true, false}) {
    Story story(1, 6, 1, {kSegment});
    story.is_incompressible = story.keeps_room_for_captures = true;
    story.least_claimed = 0;
    for (MachineId id = 0; id < 6; ++id) story.limit_memory(id, kSegment);
    if (has_other) story.limit_memory(4, 2 * kSegment);
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    EXPECT_EQ(story.memory(has_other ? 4 : 3), kSegment);
  }
}

TEST(CheckpointClearing, AnEmptyMachineKeepsRoomForAllThatItsRanksWillTake) {
  Room room([](std::int64_t bytes) { return bytes <= 130; }, [] { return 0; });
  room.idle_slots = room.slots = 4;
  const auto most = [&](const Heed& heed) {
    std::int64_t bytes = 130;
    while (!room.claim({}, bytes, heed)) --bytes;
    return bytes;
  };
  EXPECT_EQ(most({.segment = 10, .rank = 15}), 70);
  EXPECT_EQ(most({.segment = 10, .rank = 15, .first_copies = true}), 30);
  EXPECT_EQ(most({.segment = 10, .rank = 25}), 90);  // such ranks could never run here
  const auto home = room.house();
  EXPECT_EQ(most({.segment = 10, .rank = 15, .first_copies = true}), 40);
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
