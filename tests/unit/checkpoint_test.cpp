// Checkpoints in a simulated job, with faults at each step of saving, restoring and copying again.
#include <gtest/gtest.h>

#include <numeric>

#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

enum class Work : std::uint8_t { kFirstSave, kBackgroundSave, kSave, kRestore, kDrop, kCopyAgain };

class EachStep : public testing::TestWithParam<std::tuple<Work, Fault>> {};

TEST_P(EachStep, LeavesOneWholeCheckpoint) {
  const auto [work, fault] = GetParam();
  constexpr MachineId kMachines = 5;
  std::set<std::int64_t> ends;
  for (int at = 0, reached = 0; reached >= at - 1; ++at) {
    for (MachineId victim = 0; victim < kMachines; ++victim) {
      SCOPED_TRACE(testing::Message() << "step " << at << ", machine " << victim);
      Story story(at * kMachines + victim, kMachines, 2, {66'000, 0, 999});
      story.saves_in_background = work == Work::kBackgroundSave;
      if (work != Work::kFirstSave) {
        ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
      }
      ModelCall* during = work <= Work::kSave      ? &story.save(2)
                          : work == Work::kRestore ? &story.restore(3)
                          : work == Work::kDrop    ? &story.drop(5)
                                                   : nullptr;
      if (work == Work::kCopyAgain) story.crash((victim + 1 + at % 4) % kMachines);
      reached = std::max(reached, story.run(at));
      story.strike(fault, victim, during);
      story.run();

      const bool harmed = during != nullptr &&
                          (during->revoked || std::ranges::any_of(during->members, [&](auto& each) {
                             return !story.is_alive(each.rank);
                           }));
      const bool succeeded = during != nullptr && during->outcome == Outcome::kDone;
      ASSERT_TRUE(during == nullptr || succeeded ||
                  (harmed && during->outcome == Outcome::kAbandoned));
      const std::int64_t before = work == Work::kFirstSave ? Story::kMissing : 1;
      const std::int64_t after = work <= Work::kSave   ? 2
                                 : work == Work::kDrop ? Story::kMissing
                                                       : 1;
      if (work == Work::kRestore && succeeded) {
        ASSERT_EQ(story.restored(*during), 1);
      }
      const std::int64_t step = story.settled_step();
      const bool second_loss =
          work == Work::kCopyAgain && (fault == Fault::kCrash || fault == Fault::kExpulsion);
      if (second_loss && step == Story::kMissing) {
        ASSERT_EQ(story.events.back().copies, 0);
      } else {
        ASSERT_TRUE(step == after || (step == before && !succeeded)) << step;
      }
      ASSERT_FALSE(HasFailure());
      ends.insert(step);
    }
  }
  if (work == Work::kSave && fault != Fault::kSilence) {
    EXPECT_EQ(ends.size(), 2);
  }
}

INSTANTIATE_TEST_SUITE_P(
    CheckpointStores, EachStep,
    testing::Combine(testing::Values(Work::kFirstSave, Work::kBackgroundSave, Work::kSave,
                                     Work::kRestore, Work::kDrop, Work::kCopyAgain),
                     testing::Values(Fault::kCrash, Fault::kSilence, Fault::kExpulsion,
                                     Fault::kRankDeath, Fault::kRevocation)));

// Groups share a name, while machines go one at a time, or in bursts.
TEST(CheckpointStores, ServeRivalsInSomeOrderThroughManyLosses) {
  const char* seeds = std::getenv("CHECKPOINT_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (int seed = 0; seed < (seeds == nullptr ? 300 : std::stoi(seeds)); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    constexpr MachineId kMachines = 9;
    Story story(seed, kMachines, 2, {3000, seed % 5 == 0 ? 140'000U : 8U, 500});
    ASSERT_EQ(story.finish(story.save(0)), Outcome::kDone);
    std::int64_t settled = 0;
    int left = kMachines;
    for (std::int64_t round = 1; round < 6; ++round) {
      const auto anywhere = [&] { return static_cast<Rank>(story.below(2) * story.below(18)); };
      story.saves_in_background = seed >= 150 && round != 3;
      const std::array saves{&story.save(2 * round, anywhere()),
                             &story.save(2 * round + 1, anywhere())};
      const ModelCall& restore = story.restore(anywhere());
      int losses = 0;
      for (auto faults = story.below(4); faults > 0 && left > 4; --faults) {
        story.run(static_cast<int>(story.below(150)));
        const auto fault = static_cast<Fault>(story.below(5));
        const auto victim = static_cast<MachineId>(story.below(kMachines));
        if (!story.is_alive(2 * victim + 1)) continue;
        story.strike(fault, victim, saves[0]);
        losses += story.is_alive(2 * victim + 1) ? 0 : 1;
        left -= story.is_alive(2 * victim + 1) ? 0 : 1;
      }
      story.run();
      const auto may_be = [&](std::int64_t step, bool old_too) {
        return step / 2 == round || (old_too && step == settled) ||
               (step == Story::kMissing && losses > 1);
      };
      ASSERT_TRUE(restore.outcome == Outcome::kAbandoned || may_be(story.restored(restore), true));
      ASSERT_TRUE(saves[0]->outcome != Outcome::kNone && saves[1]->outcome != Outcome::kNone);
      const std::int64_t step = story.settled_step();
      ASSERT_TRUE(
          may_be(step, saves[0]->outcome != Outcome::kDone && saves[1]->outcome != Outcome::kDone));
      ASSERT_FALSE(HasFailure());
      settled = step;
    }
  }
}

// The restore starts as soon as the ranks have given up, while their records are still under way.
TEST(CheckpointStores, LetNoInterruptedSaveTakeEffectAfterARestore) {
  for (int seed = 0; seed < 600; ++seed) {
    Story story(seed, 5, 2, {900, 900});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    ModelCall& interrupted = story.save(2);
    story.run(seed % 60);
    interrupted.revoked = true;
    if (seed % 2 == 0) story.crash(static_cast<MachineId>(story.below(5)));
    while (interrupted.outcome == Outcome::kNone) story.step();
    const ModelCall& restore = story.restore(4);
    story.run();
    ASSERT_EQ(story.restored(restore), story.settled_step()) << "seed " << seed;
  }
}

// The first may have sent its last directory to only one of its successors.
TEST(CheckpointStores, KeepWhatWasRestoredThroughTheLossOfTwoRegistrars) {
  for (int seed = 0; seed < 1500; ++seed) {
    Story story(seed, 9, 1, {900});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    ModelCall& interrupted = story.save(2);
    story.run(10 + seed % 20);
    interrupted.revoked = true;
    story.crash(story.registrar(0));
    const std::int64_t step = story.settled_step();
    story.crash(story.registrar(1));
    ASSERT_EQ(story.settled_step(), step) << "seed " << seed;
  }
}

TEST(CheckpointStores, ChangeNoByteIfACopyWasLostUnnoticedBeforeTheRestore) {
  for (int seed = 0; seed < 200; ++seed) {
    Story story(seed, 8, 1, {900, 900});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.crash(0);
    story.crash(4);
    const ModelCall& restore = story.restore(1);
    ASSERT_EQ(story.finish(restore), Outcome::kMissing);
    ASSERT_TRUE(story.holds(restore, Story::kUnsaved));
    ASSERT_EQ(story.memory(), 0);
  }
}

// A call may then hang or give a wrong result, but no store may crash or stray outside its memory.
TEST(CheckpointStores, SurviveDamagedRecords) {
  for (int seed = 0; seed < 1500; ++seed) {
    Story story(seed, 3, 1, {seed % 4 == 0 ? 70'000U : 900U});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    seed % 2 == 0 ? story.save(2) : story.restore(1);
    story.restore(2);
    for (int i = 0; i < 8; ++i, story.run(static_cast<int>(story.below(8))))
      story.damage_a_record();
    if (seed % 3 == 0) story.crash(story.registrar(0));
    story.run(2000);
  }
}

TEST(CheckpointStores, OutliveAllMachinesButOne) {
  Story story(1, 6, 2, {5000, 70'000});
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  for (MachineId machine = 0; machine < 5; ++machine) {
    story.crash(machine);
    ASSERT_EQ(story.settled_step(machine == 4 ? 1 : 2), 1);
  }
  EXPECT_EQ(story.events.back().copies, 1);
  EXPECT_EQ(story.finish(story.save(2)), Outcome::kDone);
  EXPECT_EQ(story.settled_step(1), 2);
}

// The earlier losses move copies, and bring neighbours together in the line of registrars.
TEST(CheckpointStores, OutliveAQuarterOfTheMachinesInARunAfterEarlierLosses) {
  for (int seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const auto machines = static_cast<MachineId>(8 + seed % 17);
    Story story(seed, machines, 2, {100, 100, 100});
    const auto anywhere = [&] {
      return static_cast<Rank>(story.below(std::uint64_t{2} * machines));
    };
    ASSERT_EQ(story.finish(story.save(1, anywhere())), Outcome::kDone);
    for (auto losses = story.below(machines / 4 + 1); losses > 0; --losses, story.run()) {
      const auto term = static_cast<std::uint32_t>(story.below(seed % 2 == 0 ? 6 : machines));
      story.crash(story.registrar(term));
    }
    if (seed % 3 == 0) {
      ASSERT_EQ(story.finish(story.save(1, anywhere())), Outcome::kDone);
    }
    const MachineId start = seed % 2 == 0 ? story.registrar(0) : anywhere() / 2;
    for (MachineId i = 0; i < machines / 4; ++i) story.crash((start + i) % machines);
    ASSERT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointStores, KeepTheOldCheckpointWhenMemoryIsShort) {
  for (MachineId scarce : {0, 1}) {
    Story story(scarce, 2, 2, {70'000, 70'000});
    story.is_incompressible = true;  // or the second save would fit
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.limit_memory(scarce, story.memory(scarce) + 100'000);
    EXPECT_EQ(story.finish(story.save(2)), Outcome::kNoMemory);
    EXPECT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointStores, TakeNoCompressedPieceThatWasAltered) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 4, 1, {70'000});
    story.is_incompressible = false;
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    const ModelCall& restore = story.restore(1);
    while (!story.damage_a_squeezed_piece()) ASSERT_TRUE(story.step());
    ASSERT_TRUE(story.finish(restore) == Outcome::kFault || story.holds(restore, 1));
    ASSERT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointStores, CopyAgainElsewhereWhenOneMachineHasNoMemory) {
  for (int seed = 0; seed < 20; ++seed) {
    Story story(seed, 4, 2, {700, 700});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.limit_memory(1, 0);
    story.crash(0);
    for (int seconds = 0; seconds < 30; ++seconds, story.run()) story.pass_time(1s);
    EXPECT_EQ(story.settled_step(), 1);
  }
}

// With an odd number of stores, the one opposite the surviving copy is alive.
TEST(CheckpointStores, CopyAgainElsewhereWhicheverMachineHasNoMemory) {
  for (MachineId full : {1, 3, 4}) {
    Story story(full, 5, 1, {700});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.limit_memory(full, 0);
    story.crash(0);
    for (int seconds = 0; seconds < 30; ++seconds, story.run()) story.pass_time(1s);
    EXPECT_EQ(story.settled_step(), 1);
  }
}

// The second copy's machine crashes at some step of a save during which the program stores. Then
// the first copy's does, so the second restore shows what the other partner was given.
TEST(CheckpointStores, KeepBothCopiesTheSameWhileTheWindowChanges) {
  for (int seed = 0; seed < 120; ++seed) {
    Story story(seed, 6, 1, {300'000});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    Contents bytes = story.all_at(seed % 2 == 0 ? 1 : 2)[0];
    bytes[70'000] = std::byte{0};
    const ModelCall& save = story.call(Task::kSave, {0}, {bytes}, 2);
    save.members[0].window->restless = true;
    story.run(seed / 2);
    story.crash(3);
    ASSERT_EQ(story.finish(save), Outcome::kDone);
    const ModelCall& first = story.restore(0);
    ASSERT_EQ(story.finish(first), Outcome::kDone);
    story.crash(0);
    const ModelCall& second = story.restore(1);
    ASSERT_EQ(story.finish(second), Outcome::kDone);
    ASSERT_TRUE(first.members[0].window->bytes == second.members[0].window->bytes) << seed;
  }
}

// A restore has seen the drop, and a save has followed, but the dropper has not had its answer.
TEST(CheckpointStores, DropOnlyOnce) {
  int staged = 0;
  for (int seed = 0; seed < 1500; ++seed) {
    Story story(seed, 9, 1, {900});
    const MachineId registrar = story.registrar(0);
    const Rank dropper = story.registrar(3);
    const Rank saver = story.registrar(4);
    ASSERT_EQ(story.finish(story.save(1, saver)), Outcome::kDone);
    const ModelCall& drop = story.drop(dropper);
    story.run(seed % 30);
    story.silence(dropper, true);
    if (story.finish(story.restore(saver)) != Outcome::kMissing) continue;
    if (story.finish(story.save(2, saver)) != Outcome::kDone) continue;
    staged += drop.outcome == Outcome::kNone ? 1 : 0;
    story.crash(registrar);
    story.silence(dropper, false);
    ASSERT_EQ(story.finish(drop), Outcome::kDone);
    ASSERT_EQ(story.settled_step(), 2) << "seed " << seed;
  }
  EXPECT_GT(staged, 100);
}

TEST(CheckpointStores, RefuseAWindowOfAnotherShape) {
  Story story(1, 3, 2, {700, 700});
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  for (const std::vector<Contents>& contents :
       {std::vector(1, Contents(700)), {Contents(700), Contents(701)}}) {
    std::vector<Rank> ranks(contents.size());
    std::iota(ranks.begin(), ranks.end(), 2);
    const ModelCall& restore = story.call(Task::kRestore, ranks, contents);
    EXPECT_EQ(story.finish(restore), Outcome::kWrongSize);
    EXPECT_TRUE(restore.members[0].window->bytes == contents[0]);
  }
}

TEST(CheckpointStores, SpreadCopiesEvenlyWithRecordsInProportionToTheRanks) {
  constexpr MachineId kMachines = 16;
  constexpr Rank kEach = 16;
  Story story(1, kMachines, kEach, std::vector<std::size_t>(std::size_t{kMachines} * kEach, 100));
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  EXPECT_LT(story.records, 20 * kMachines * kEach);
  for (MachineId machine = 0; machine < kMachines; ++machine) {
    EXPECT_EQ(story.memory(machine), 2 * kEach * 100);
  }
  story.crash(3);
  story.run();
  EXPECT_EQ(story.memory(), 2 * story.bytes());
  for (MachineId machine = 0; machine < kMachines; ++machine) {
    EXPECT_LE(story.memory(machine), (2 * kEach + 5) * 100);
  }
}

// Changes of every density, across the borders of pieces and extents.
TEST(CheckpointStores, SendOnlyWhatChangedAndKeepNoZeros) {
  constexpr std::size_t kSize = 3 * kExtentBytes + 70'001;
  Story story(1, 2, 1, {kSize});
  Contents bytes(kSize);
  for (int step = 0; step < 24; ++step) {
    const std::size_t stretch = step < 2 ? 1 : std::size_t{1} << story.below(23);
    const std::size_t stretches =
        step < 2 ? step : 1 + story.below(std::min<std::size_t>(3000, kSize / stretch));
    for (std::size_t i = 0; i < stretches; ++i) {
      const std::size_t at = story.below(kSize);
      std::memset(&bytes[at], step, std::min(stretch, kSize - at));
    }
    const std::int64_t sent = story.bytes_between_machines;
    ASSERT_EQ(story.finish(story.call(Task::kSave, {0}, {bytes}, step)), Outcome::kDone);
    EXPECT_LT(story.bytes_between_machines - sent, 2 * stretches * (stretch + 64) + 20'000);
    story.pass_time(1s);
    story.run();
    EXPECT_LE(story.memory(), 2 * std::min<std::int64_t>(step * kExtentBytes * step, kSize));
    const ModelCall& restore =
        story.call(Task::kRestore, {static_cast<Rank>(step % 2)}, {Contents(kSize, std::byte{99})});
    ASSERT_EQ(story.finish(restore), Outcome::kDone);
    ASSERT_TRUE(restore.members[0].window->bytes == bytes) << "step " << step;
    restore.members[0].window->bytes = Contents();
  }
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
