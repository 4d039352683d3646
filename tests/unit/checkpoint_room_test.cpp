// Saves on machines that have too little memory for a second set of copies.
#include "protocol/checkpoint/pacer.hpp"
#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr std::size_t kSegment = 3 * kPieceBytes;

// After a first save, its holders have that much to spare.
struct TightStory : Story {
  TightStory(int seed, MachineId machines, std::size_t segments, std::int64_t spare)
      : Story(seed, machines, 1, std::vector<std::size_t>(segments, kSegment)) {
    is_incompressible = true;
    saves_in_background = seed % 2 == 0;
    if (seed % 4 >= 2) least_claimed = 0;
    EXPECT_EQ(finish(save(1)), Outcome::kDone);
    for (MachineId id = 0; id < machines; ++id) {
      if (memory(id) > 0) limit_memory(id, memory(id) + spare);
    }
  }
};

TEST(CheckpointRoom, CopiesGoToMachinesThatHaveMemory) {
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TightStory story(seed, 7, 2, seed % 3 * kPieceBytes);
    for (int step = 2; step < 5; ++step) {
      ASSERT_EQ(story.finish(story.save(step)), Outcome::kDone);
      ASSERT_EQ(story.settled_step(), step);
    }
    story.crash(seed % 7);
    ASSERT_EQ(story.settled_step(), 4);
  }
}

TEST(CheckpointRoom, OneFaultAtAnyStepLeavesAWholeSave) {
  constexpr MachineId kMachines = 7;
  std::set<std::int64_t> ends;
  for (int seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TightStory story(seed, kMachines, 2, seed % 3 * kPieceBytes);
    ModelCall& save = story.save(2);
    story.run(static_cast<int>(story.below(140)));
    story.strike(static_cast<Fault>(story.below(5)), story.below(kMachines), &save);
    story.run();
    const bool is_harmed = save.revoked || !story.is_alive(0) || !story.is_alive(1);
    ASSERT_TRUE(save.outcome == Outcome::kDone ||
                (is_harmed && save.outcome == Outcome::kAbandoned));
    const std::int64_t step = story.settled_step();
    ASSERT_TRUE(step == 2 || (step == 1 && save.outcome != Outcome::kDone)) << step;
    ASSERT_FALSE(HasFailure());
    ends.insert(step);
  }
  EXPECT_EQ(ends.size(), 2);
}

// The member keeps its old copy and no draft, so it would still vouch for the old save.
TEST(CheckpointRoom, ACensusNeverGoesBackBehindASaveThatWasMadeElsewhere) {
  constexpr MachineId kMachines = 12;
  int found = 0;
  for (int seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    TightStory story(seed, kMachines, 1, 0);
    const ModelCall& save = story.save(2);
    for (auto steps = story.below(120); steps > 0 && save.outcome == Outcome::kNone; --steps)
      story.step();
    for (const StoreId store : Layout(story.directory()).holders(story.name).stores)
      story.crash(store.machine);
    story.run();
    for (MachineId id = 0; id < kMachines; ++id) story.limit_memory(id, 100 * kSegment);
    const ModelCall& restore = story.restore(0);
    story.run();
    const std::int64_t step = story.restored(restore);
    ASSERT_TRUE(step != 1 || save.outcome != Outcome::kDone);
    found += step == 2 ? 1 : 0;
  }
  EXPECT_GT(found, 300);
}

TEST(CheckpointRoom, ADraftThatCannotFitMovesFewBytes) {
  constexpr std::int64_t kLarge = 256 * kPieceBytes;
  Story story(1, 6, 1, {kLarge});
  story.is_incompressible = true;
  story.least_claimed = 0;
  for (const MachineId id : {1, 2, 3, 4}) story.limit_memory(id, kLarge * 9 / 10);
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  EXPECT_EQ(story.memory(5), kLarge);
  EXPECT_LT(story.bytes_between_machines, kLarge * 7 / 4);
}

TEST(CheckpointRoom, BothCopiesNeverShareADomainForWantOfMemory) {
  Story story(1, 4, 1, {kSegment}, nullptr, {"a", "a", "b", "b"});
  story.is_incompressible = true;
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  for (const MachineId id : {2, 3}) story.limit_memory(id, story.memory(id));
  EXPECT_EQ(story.finish(story.save(2)), Outcome::kNoMemory);
  EXPECT_EQ(story.settled_step(), 1);
}

// Each machine holds two copies, and has room for a third. A save needs two machines' room.
TEST(CheckpointRoom, SavesThatBlockTakeTurns) {
  constexpr MachineId kMachines = 4;
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {kSegment});
    story.is_incompressible = true;
    story.least_claimed = 0;
    for (MachineId id = 0; id < kMachines; ++id) story.limit_memory(id, 3 * kSegment);
    for (int step = 1; step < 3; ++step) {
      std::vector<const ModelCall*> saves;
      for (Rank rank = 0; rank < kMachines; ++rank) {
        ModelCall& save = story.save(step, rank);
        save.own_name = Name::of(std::to_string(rank));
        saves.push_back(&save);
      }
      for (int i = 0; i < 1500; ++i, story.run(static_cast<int>(story.below(40))))
        story.pass_time(100ms);
      story.run();
      for (const ModelCall* save : saves) ASSERT_EQ(save->outcome, Outcome::kDone);
      ASSERT_EQ(story.memory(), 2 * kMachines * kSegment);
    }
  }
}

TEST(CheckpointRoom, GroupsThatShareAMachineHaveDifferentPartnersAndFillThemEvenly) {
  constexpr MachineId kMachines = 8;
  Story story(1, kMachines, 8, {900, 900});
  story.is_incompressible = true;
  const auto holding = [&](std::int64_t segments) {
    int machines = 0;
    for (MachineId id = 0; id < kMachines; ++id) machines += story.memory(id) == 900 * segments;
    return machines;
  };
  for (Rank first = 0; first < 8 * kMachines; first += 2) {
    story.name = Name::of(std::to_string(first));
    ASSERT_EQ(story.finish(story.save(1, first)), Outcome::kDone);
    EXPECT_TRUE(first != 6 || holding(2) == 4);
  }
  EXPECT_EQ(holding(16), kMachines);
}

TEST(CheckpointRoom, ALargeRestoreBesideItsSourceCrossesOnceAndTheCopiesPartLater) {
  constexpr MachineId kMachines = 12;
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 1, {16 * kPieceBytes});
    story.is_incompressible = true;
    story.has_slow_paths = false;
    story.least_claimed = 0;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.stores_work = false;
    story.crash(0);
    story.run();
    const ModelCall& restore = story.restore(7);
    story.run();
    story.stores_work = true;
    story.bytes_between_machines = 0;
    while (!story.holds(restore, 1)) ASSERT_TRUE(story.step());
    EXPECT_LT(story.bytes_between_machines, story.bytes() * 3 / 2);
    story.run();
    EXPECT_EQ(story.memory(7), story.bytes());
    for (const MachineId id : {5, 6, 7}) story.crash(id);
    EXPECT_EQ(story.settled_step(), 1);
  }
}

// The machines have room for a copy and a draft, and the write of the first save has a third.
TEST(CheckpointRoom, ASaveWaitsForTheMemoryThatASlowWriteHolds) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    disk::ModelFiles folder;
    Story story(seed, 2, 1, {kSegment}, &folder);
    story.is_incompressible = true;
    if (seed % 2 == 0) story.least_claimed = 0;
    for (const MachineId id : {0, 1}) story.limit_memory(id, 2 * kSegment);
    const auto pass = [&](int seconds) {
      for (; seconds > 0; --seconds, story.run()) story.pass_time(1s);
    };
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.disk_is_stuck = true;
    pass(2);
    ASSERT_EQ(story.finish(story.save(2)), Outcome::kDone);
    const ModelCall& third = story.save(3);
    pass(10);
    ASSERT_EQ(third.outcome, Outcome::kNone);
    story.disk_is_stuck = false;
    pass(60);
    ASSERT_EQ(third.outcome, Outcome::kDone);
    ASSERT_EQ(story.settled_step(), 3);
  }
}

// A later job of seven machines, whose ranks are on the first.
struct Resubmission {
  explicit Resubmission(int seed) {
    Story first(seed, 2, 3, sizes, &folder);
    first.is_incompressible = true;
    EXPECT_EQ(first.finish(first.save(1)), Outcome::kDone);
    EXPECT_EQ(first.finish(first.sync(0)), Outcome::kDone);
    job.emplace(seed, 7, 3, sizes, &folder).name = first.name;
    job->is_incompressible = true;
    if (seed % 2 == 0) job->least_claimed = 0;
  }

  const std::vector<std::size_t> sizes = std::vector(3, kSegment);
  disk::ModelFiles folder;
  std::optional<Story> job;
};

TEST(CheckpointRoom, ALoadGoesToMachinesThatHaveMemoryThoughOneOfThemFails) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Resubmission later(seed);
    Story& job = *later.job;
    for (MachineId id = 0; id < 7; ++id) job.limit_memory(id, id < 3 ? kSegment / 2 : kSegment);
    const ModelCall& restore = job.restore(0);
    job.run(static_cast<int>(job.below(120)));
    job.strike(static_cast<Fault>(job.below(3)), 1 + job.below(6), nullptr);
    for (int i = 0; i < 5; ++i, job.run()) job.pass_time(1s);
    ASSERT_EQ(job.restored(restore), 1);
  }
}

TEST(CheckpointRoom, ALoadDoesWithoutAMachineThatIsSetAside) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Resubmission later(seed);
    Story& job = *later.job;
    job.limit_memory(0, kSegment / 2);
    const auto silent = static_cast<MachineId>(1 + job.below(6));
    const ModelCall& restore = job.restore(0);
    job.run(static_cast<int>(job.below(60)));
    job.silence(silent, true);
    job.change_seat(silent);
    for (int i = 0; i < 5; ++i, job.run()) job.pass_time(1s);
    const bool may_have_it_all = job.memory(silent) >= static_cast<std::int64_t>(kSegment);
    if (may_have_it_all) job.silence(silent, false);
    job.run();
    ASSERT_EQ(job.restored(restore), 1);
  }
}

TEST(CheckpointRoom, ALoadLeavesRoomForTheArraysThatItIsToFill) {
  Resubmission later(0);
  Story& job = *later.job;
  job.limit_memory(0, 4 * kSegment);
  const ModelCall& restore = job.restore(0);
  while (restore.members[0].result.outcome == Outcome::kNone) {
    ASSERT_LE(job.memory(0), kSegment);
    ASSERT_TRUE(job.step());
  }
  job.run();
  EXPECT_EQ(job.restored(restore), 1);
}

TEST(CheckpointRoom, ALoadThatFitsNowhereFailsAndKeepsNothing) {
  for (int seed = 0; seed < 20; ++seed) {
    Resubmission later(seed);
    Story& job = *later.job;
    for (MachineId id = 0; id < 7; ++id) job.limit_memory(id, id < 5 ? kSegment / 2 : kSegment);
    EXPECT_EQ(job.finish(job.restore(0)), Outcome::kNoMemory);
    EXPECT_EQ(job.memory(), 0);
  }
}

TEST(CheckpointRoom, PromisesAddUpAndShrinkAsTheyAreUsed) {
  std::int64_t used = 0;
  Room room([&](std::int64_t bytes) { return used + bytes <= 100; }, [&] { return used; });
  const Name name = Name::of("one");
  auto first = room.claim(name, 60);
  EXPECT_FALSE(room.claim(name, 41));
  first->use(used = 50);
  EXPECT_FALSE(room.claim(name, 41));
  EXPECT_TRUE(room.claim(name, 40));
  EXPECT_FALSE(room.has_rival(name));
  EXPECT_TRUE(room.has_rival(Name::of("other")));
  first.reset();
  EXPECT_TRUE(room.claim(name, 50));
  EXPECT_FALSE(room.has_rival(Name::of("other")));
}

TEST(CheckpointRoom, IsLeftForRanksThatTheMachineCouldRun) {
  const std::int64_t used = 70;
  Room room([&](std::int64_t bytes) { return used + bytes <= 130; }, [&] { return used; });
  room.idle_slots = 4;
  EXPECT_TRUE(room.claim({}, 20, {10}));
  EXPECT_FALSE(room.claim({}, 21, {10}));
  room.idle_slots = 5;
  EXPECT_TRUE(room.claim({}, 60, {10}));
}

TEST(CheckpointRoom, AQuarterOfAMachinesHugeStatesSaveAtATimeUnlessAsked) {
  const wire::CheckpointOffer offer{256 << 20, 0, 1};
  Pacer pacer(600s, 0s, [](std::size_t) { return true; });
  for (Rank rank = 0; rank < 8; ++rank) pacer.advise(rank, offer, 0s);
  for (Rank rank = 0; rank < 3; ++rank)
    EXPECT_EQ(pacer.reserve(rank, rank + 1, rank, offer, 0s), rank < 2);
  pacer.save_began(0);
  pacer.save_ended(0, true);
  EXPECT_TRUE(pacer.reserve(2, 3, 2, offer, 1s));
  pacer.ask_all(false);
  for (Rank rank = 3; rank < 8; ++rank) EXPECT_TRUE(pacer.reserve(rank, rank + 1, rank, offer, 1s));
}

TEST(CheckpointRoom, ALargeSaveCostsWhatTheStepsLostAndNoLessThanItsGuessUntilOneIsDone) {
  Pacer pacer(-1s, 0s, [](std::size_t) { return true; });
  const auto seconds = [&](Time pause, Time drag) {
    const wire::CheckpointOffer offer{
        .bytes = 256 << 20, .pause_ns = pause.count(), .machines = 1, .drag_ns = drag.count()};
    return pacer.advise(0, offer, 0s).value() / 1s;
  };
  const auto guessed = seconds(0s, 0s);
  EXPECT_EQ(seconds(1s, 0s), guessed);
  pacer.note_work(0, 1s);
  pacer.save_ended(0, true);
  EXPECT_EQ(seconds(1s, 0s), 120);
  EXPECT_EQ(seconds(2s, 3s), 240);
}

TEST(CheckpointRoom, AnOfferThatGaveWayIsSoonTriedAgain) {
  const wire::CheckpointOffer offer{1000, 0, 1};
  Pacer pacer(600s, 0s, [](std::size_t) { return true; });
  std::set<Time> waits;
  for (ContextId call = 1; call < 20; ++call) {
    pacer.save_ended(0, true);
    ASSERT_EQ(pacer.advise(0, offer, 0s), 600s);
    pacer.give_way(0, call, 10s, 0s);
    ASSERT_EQ(pacer.advise(0, offer, 0s), 1s);
    Time wait{};
    while (!pacer.reserve(0, 1, 0, offer, wait)) wait += 1s;
    ASSERT_LE(wait, 10s);
    waits.insert(wait);
  }
  EXPECT_GT(waits.size(), 4);
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
