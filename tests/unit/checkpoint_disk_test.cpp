// Checkpoints in the folder of a simulated job. The power is cut before every operation on a file.
#include <gtest/gtest.h>

#include "protocol/disk/contents.hpp"
#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using disk::ModelFiles;

const std::vector<std::size_t> kSizes{3000, 0, 500};
constexpr std::int64_t kMissing = Story::kMissing;

// What a later job on other machines restores.
std::int64_t step_in(ModelFiles folder, const Name& name, const std::vector<std::size_t>& sizes) {
  Story later(1, 2, 2, sizes, &folder);
  later.name = name;
  const ModelCall& restore = later.restore(1);
  later.run();
  return later.restored(restore);
}

struct Site {
  Site(std::uint64_t seed, MachineId machines, const std::vector<std::size_t>& sizes = kSizes)
      : random(seed), job(seed, machines, 2, sizes, &folder) {}

  std::int64_t step_after_power_cut() {
    return step_in(folder.after_power_cut(random), job.name, job.sizes);
  }

  void save_and_sync(std::int64_t step) {
    ASSERT_EQ(job.finish(job.save(step)), Outcome::kDone);
    ASSERT_EQ(job.finish(job.sync(3)), Outcome::kDone);
  }

  // Lets the job come to its end.
  void close() {
    for (int turns = 0; turns < 5; ++turns, job.run()) job.close();
    ASSERT_TRUE(job.close());
  }

  std::set<disk::PackId> packs() {
    std::set<disk::PackId> all;
    for (const std::string& name : folder.list()) {
      if (const auto pack = disk::pack_named(name)) all.insert(*pack);
    }
    return all;
  }

  bool has_told(std::string_view text) const {
    return std::ranges::any_of(job.events, [&](const CheckpointEvent& event) {
      return event.trouble.find(text) != std::string::npos;
    });
  }
  bool has_failed() const {
    return std::ranges::any_of(job.events, &CheckpointEvent::left_unwritten);
  }

  std::mt19937_64 random;
  ModelFiles folder;
  Story job;
};

ModelCall& begin_last_save(Story& job, std::int64_t step) {
  job.stop();
  ModelCall& save = job.save(step);
  save.is_offered = true;
  return save;
}

TEST(CheckpointStop, WritesTheLastSaveWithoutASecondCopy) {
  Site site(1, 5, {300'000, 500});
  ASSERT_EQ(site.job.finish(site.job.save(1)), Outcome::kDone);
  ASSERT_EQ(site.job.finish(begin_last_save(site.job, 2)), Outcome::kDone);
  EXPECT_LE(site.job.memory(), site.job.bytes());
  EXPECT_EQ(site.step_after_power_cut(), 2);
  // The program is told that this one would outlive a machine.
  ASSERT_EQ(site.job.finish(site.job.save(3)), Outcome::kDone);
  EXPECT_EQ(site.job.settled_step(), 3);
}

// Step 1 is only in memory when the job stops.
TEST(CheckpointStop, KeepsTheOldSaveOrTheLastThroughACrashAtAnyStep) {
  constexpr MachineId kMachines = 5;
  for (int at = 0, reached = 0; reached >= at - 1; ++at) {
    for (MachineId victim = 0; victim < kMachines; ++victim) {
      SCOPED_TRACE(testing::Message() << "step " << at << ", machine " << victim);
      Site site(at * kMachines + victim, kMachines);
      ASSERT_EQ(site.job.finish(site.job.save(1)), Outcome::kDone);
      const ModelCall& last = begin_last_save(site.job, 2);
      reached = std::max(reached, site.job.run(at));
      site.job.crash(victim);
      site.job.run();
      site.close();
      const std::int64_t step = site.step_after_power_cut();
      EXPECT_TRUE(step == 2 || (step == 1 && (last.outcome != Outcome::kDone || site.has_failed())))
          << step;
    }
  }
}

enum class Work : std::uint8_t { kWrite, kSync, kDrop, kLoad, kClose };

class EachDiskStep : public testing::TestWithParam<std::tuple<Work, Fault>> {};

// Step 1 is synced, and step 2 is in memory, unless the work is a later job's restore.
TEST_P(EachDiskStep, KeepsWhatWasSynced) {
  const auto [work, fault] = GetParam();
  constexpr MachineId kMachines = 5;
  for (int at = 0, reached = 0; reached >= at - 1; ++at) {
    for (MachineId victim = 0; victim < kMachines; ++victim) {
      SCOPED_TRACE(testing::Message() << "step " << at << ", machine " << victim);
      Site site(at * kMachines + victim, kMachines);
      site.save_and_sync(1);
      std::optional<Story> second;
      if (work == Work::kLoad)
        second.emplace(at, kMachines, 2, kSizes, &site.folder).name = site.job.name;
      Story& job = second ? *second : site.job;
      const std::int64_t last = second ? 1 : 2;
      ASSERT_TRUE(second || job.finish(job.save(2)) == Outcome::kDone);
      ModelCall* during = work == Work::kSync   ? &job.sync(7)
                          : work == Work::kDrop ? &job.drop(7)
                          : work == Work::kLoad ? &job.restore(3)
                                                : nullptr;
      const auto check_power_cut = [&, work = work] {
        const std::int64_t step = site.step_after_power_cut();
        const std::int64_t after = work == Work::kDrop ? kMissing : last;
        const bool is_done = during != nullptr && during->outcome == Outcome::kDone;
        EXPECT_TRUE(step == after || (!is_done && (step == 1 || step == last))) << step;
      };
      site.folder.on_operation = [&](const std::string&) { check_power_cut(); };
      if (work == Work::kWrite) job.pass_time(timing::kWriteEvery);
      if (work == Work::kClose) job.close();
      reached = std::max(reached, job.run(at));
      job.strike(fault, victim, during);
      while (work == Work::kClose && !job.close()) ASSERT_TRUE(job.step());
      if (work == Work::kClose) {
        ASSERT_EQ(site.step_after_power_cut(), 2);
      }
      while (during != nullptr && during->outcome == Outcome::kNone) ASSERT_TRUE(job.step());
      check_power_cut();
      job.run();

      const bool is_done = during != nullptr && during->outcome == Outcome::kDone;
      ASSERT_TRUE(during == nullptr || is_done || during->revoked ||
                  std::ranges::any_of(during->members,
                                      [&](auto& each) { return !job.is_alive(each.rank); }));
      ASSERT_TRUE(work != Work::kLoad || !is_done || job.restored(*during) == 1);
      const ModelCall& restore = job.restore(1);
      job.run();
      const std::int64_t step = job.restored(restore);
      ASSERT_TRUE(work == Work::kDrop ? step == kMissing || (step == 2 && !is_done) : step == last);
      ASSERT_EQ(job.finish(job.sync(1)), step == kMissing ? Outcome::kMissing : Outcome::kDone);
      ASSERT_EQ(site.step_after_power_cut(), step);
      ASSERT_EQ(job.finish(job.sync(1)), step == kMissing ? Outcome::kMissing : Outcome::kDone);
      ASSERT_EQ(job.settled_step(), step);
      site.folder.on_operation = nullptr;
      ASSERT_TRUE(site.packs() == read_contents(site.folder).packs);
      ASSERT_FALSE(HasFailure());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(CheckpointFolders, EachDiskStep,
                         testing::Combine(testing::Values(Work::kWrite, Work::kSync, Work::kDrop,
                                                          Work::kLoad, Work::kClose),
                                          testing::Values(Fault::kCrash, Fault::kSilence,
                                                          Fault::kExpulsion, Fault::kRankDeath)));

// Machines go in bursts, operations on files fail, and nothing waits for quiet.
TEST(CheckpointFolders, NeverGoBackPastASync) {
  const char* seeds = std::getenv("CHECKPOINT_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (int seed = 0; seed < (seeds == nullptr ? 100 : std::stoi(seeds)); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    constexpr MachineId kMachines = 9;
    Site site(seed, kMachines);
    Story& job = site.job;
    site.save_and_sync(0);
    std::int64_t synced = 0;
    const bool is_flaky = seed % 3 == 0;
    site.folder.on_operation = [&](const std::string& name) {
      EXPECT_GE(site.step_after_power_cut(), synced);
      if (is_flaky && job.below(60) == 0) throw disk::FileError(name, EIO);
    };
    int left = kMachines;
    const auto finish = [&](const ModelCall& call) {
      while (call.outcome == Outcome::kNone && job.step()) {
        if (job.below(100) == 0) job.pass_time(timing::kWriteEvery);
        if (job.below(400) != 0) continue;
        for (auto burst = 1 + job.below(3); burst > 0 && left > 3; --burst) {
          const auto victim = static_cast<MachineId>(job.below(kMachines));
          if (!job.is_alive(2 * victim)) continue;
          job.below(2) == 0 ? job.crash(victim) : job.expel(victim);
          --left;
        }
      }
      EXPECT_NE(call.outcome, Outcome::kNone);
      return call.outcome == Outcome::kDone;
    };
    std::int64_t saved = 0;
    for (std::int64_t step = 1; step < 12; ++step) {
      const auto anywhere = [&] {
        return static_cast<Rank>(job.below(std::uint64_t{2} * kMachines));
      };
      const int left_before = left;
      const bool is_saved = finish(job.save(step, anywhere()));
      if (is_saved) saved = step;
      // Several losses at once can take every trace of a save.
      if (job.below(2) == 0 && finish(job.sync(anywhere())) && is_saved && left_before - left < 3)
        synced = saved;
      if (job.below(2) == 0) continue;
      const ModelCall& restore = job.restore(anywhere());
      if (finish(restore)) {
        ASSERT_GE(job.restored(restore), synced);
      } else {
        ASSERT_TRUE(restore.outcome == Outcome::kAbandoned ||
                    (is_flaky && restore.outcome == Outcome::kFileError));
      }
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST(CheckpointFolders, FinishWhatAnEarlierRegistrarHadBegun) {
  int moved = 0;
  for (int seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(seed, 3);
    Story& job = site.job;
    site.save_and_sync(1);
    ASSERT_EQ(job.finish(job.save(2)), Outcome::kDone);
    const std::array joined{job.join(), job.join(), job.join()};
    job.run(static_cast<int>(job.below(80)));
    const ModelCall* call = seed % 3 == 0 ? &job.drop(1) : seed % 3 == 1 ? &job.sync(1) : nullptr;
    while (call == nullptr ? !job.close() : call->outcome == Outcome::kNone)
      ASSERT_TRUE(job.step());
    ASSERT_TRUE(call == nullptr || call->outcome == Outcome::kDone);
    const std::int64_t last = seed % 3 == 0 ? kMissing : 2;
    ASSERT_EQ(site.step_after_power_cut(), last);
    ASSERT_EQ(job.settled_step(), last);
    site.close();
    ASSERT_FALSE(site.has_failed());
    ASSERT_EQ(site.step_after_power_cut(), last);
    for (const MachineId machine : joined) moved += static_cast<int>(job.names_at(machine));
  }
  EXPECT_GT(moved, 150);
}

TEST(CheckpointFolders, WriteTheSaveThatWasOrderedWhileLaterOnesGoOnInMemory) {
  for (int seed = 0; seed < 6; ++seed) {
    Site site(seed, 3, {kExtentBytes + 70'000});
    Story& job = site.job;
    ASSERT_EQ(job.finish(job.save(1)), Outcome::kDone);
    job.disk_is_stuck = true;
    const ModelCall& sync = job.sync(3);
    job.run();
    for (std::int64_t step = 2; step < 5; ++step) {
      Contents bytes = job.all_at(seed % 2 == 0 ? 1 : step)[0];
      bytes[1000 * step] = std::byte{0};
      if (seed % 3 == 0) std::ranges::fill(bytes, std::byte(step));
      ASSERT_EQ(job.finish(job.call(Task::kSave, {0}, {bytes}, step)), Outcome::kDone);
      const ModelCall& restore = job.restore(2);
      ASSERT_EQ(job.finish(restore), Outcome::kDone);
      ASSERT_TRUE(restore.members[0].window->bytes == bytes);
    }
    job.run();
    job.pass_time(timing::kBlocksKeptFor);
    job.run();
    ASSERT_LE(job.memory(), 3 * job.bytes());
    ASSERT_EQ(sync.outcome, Outcome::kNone);
    job.disk_is_stuck = false;
    while (read_contents(site.folder).catalog.value().entries.empty()) ASSERT_TRUE(job.step());
    ASSERT_EQ(site.step_after_power_cut(), 1);
    ASSERT_EQ(job.finish(sync), Outcome::kDone);
  }
}

// So packs are shared, and some saves are committed while the parts of others are still coming.
TEST(CheckpointFolders, HoldManyNamesThatAreWrittenAtOnce) {
  for (int seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    constexpr MachineId kMachines = 6;
    Site site(seed, kMachines);
    Story& job = site.job;
    const std::array names{Name::of("a"), Name::of("b"), Name::of("c"), Name::of("d")};
    for (std::int64_t step = 1; step <= 3; ++step) {
      for (const Name& name : names) {
        job.name = name;
        const ModelCall& save = job.save(step, static_cast<Rank>(job.below(kMachines)));
        while (save.outcome == Outcome::kNone) ASSERT_TRUE(job.step());
        if (job.below(3) == 0) job.pass_time(timing::kWriteEvery);
      }
    }
    job.close();
    job.run(seed);
    if (seed % 2 == 0) job.crash(static_cast<MachineId>(job.below(kMachines)));
    site.close();
    for (const Name& name : names) {
      job.name = name;
      ASSERT_EQ(site.step_after_power_cut(), 3);
    }
  }
}

TEST(CheckpointFolders, GoBackToTheDiskWhenMemoryHasLostBothCopies) {
  for (int seed = 0; seed < 50; ++seed) {
    Site site(seed, 8);
    Story& job = site.job;
    site.save_and_sync(1);
    ASSERT_EQ(job.finish(job.save(2)), Outcome::kDone);
    job.crash(0);
    job.crash(4);
    ASSERT_EQ(job.finish(job.sync(3)), Outcome::kMissing);
    if (seed % 2 == 0) {
      const ModelCall& restore = job.restore(2);
      job.run();
      ASSERT_EQ(job.restored(restore), 1);
    }
    site.close();
    ASSERT_EQ(site.has_failed(), seed % 2 != 0);
  }
}

TEST(CheckpointFolders, NeverForgetASaveWhoseListsAreAllLost) {
  constexpr MachineId kMachines = 8;
  for (int seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(seed, kMachines);
    Story& job = site.job;
    site.save_and_sync(1);
    for (const ModelCall& save = job.save(2); save.outcome == Outcome::kNone;) job.step();
    if (seed % 3 != 0) job.close();
    job.run(seed / 6);
    for (std::uint32_t term = 0; term < 3; ++term) job.crash(job.registrar(term));
    if (seed % 3 == 0 && job.finish(job.sync(0)) == Outcome::kDone) {
      ASSERT_EQ(site.step_after_power_cut(), 2);
    }
    while (!job.close()) ASSERT_TRUE(job.step());
    ASSERT_NE(job.has_given_up(), site.step_after_power_cut() == 2);
  }
}

TEST(CheckpointFolders, SyncNoOlderSaveInPlaceOfOneThatVanishedWithoutATrace) {
  for (int seed = 0; seed < 50; ++seed) {
    Site site(seed, 12, {100});
    site.save_and_sync(1);
    ASSERT_EQ(site.job.finish(site.job.save(2)), Outcome::kDone);
    for (std::uint32_t term = 0; term < 3; ++term) site.job.crash(site.job.registrar(term));
    site.job.crash(0);
    site.job.crash(6);
    ASSERT_EQ(site.job.finish(site.job.sync(0)), Outcome::kMissing);
  }
}

TEST(CheckpointFolders, KeepTheLastSyncedOnAFullDiskAndGoOnOnceThereIsRoom) {
  for (std::size_t room = 0; room < 4000; room += 100) {
    Site site(room, 3);
    Story& job = site.job;
    site.save_and_sync(1);
    site.folder.capacity = site.folder.bytes_used() + room;
    ASSERT_EQ(job.finish(job.save(2)), Outcome::kDone);
    ASSERT_EQ(job.finish(job.sync(0)), Outcome::kNoSpace) << room;
    ASSERT_TRUE(site.has_told("No space"));
    ASSERT_EQ(site.step_after_power_cut(), 1);
    if (room % 200 == 0) site.folder.capacity = SIZE_MAX;
    site.close();
    ASSERT_EQ(site.has_failed(), room % 200 != 0);
    ASSERT_EQ(site.step_after_power_cut(), room % 200 == 0 ? 2 : 1);
  }
}

// There is room for the old save and one new one.
TEST(CheckpointFolders, DeleteThePacksOfAFailedOrAbandonedWriteBeforeGivingUp) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(seed, 6, std::vector<std::size_t>(8, 10'000));
    Story& job = site.job;
    job.has_slow_paths = false;
    site.save_and_sync(1);
    ASSERT_EQ(job.finish(job.save(2)), Outcome::kDone);
    if (seed % 2 == 0) {
      site.folder.capacity = 150'000;
      ASSERT_EQ(job.finish(job.sync(0)), Outcome::kNoSpace);
      ASSERT_TRUE(site.packs() == read_contents(site.folder).packs);
    }
    site.folder.capacity = 170'000;
    job.close();
    job.run(seed / 4);
    if (seed % 2 != 0) job.crash(static_cast<MachineId>(job.below(6)));
    site.close();
    ASSERT_FALSE(site.has_failed());
    ASSERT_EQ(read_contents(site.folder).catalog.value().entries.at(job.name)[0].step, 2);
  }
}

// The dropper dies, or the registrar's machine. No later write is given the time to make up for it.
TEST(CheckpointFolders, LoseANameOnlyToADropThatEverybodySees) {
  for (int seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(seed, 5);
    Story& job = site.job;
    site.save_and_sync(1);
    const MachineId machine = job.registrar(0);
    ModelCall& drop = job.drop(2 * machine);
    job.run(seed / 12);
    job.strike(std::array{Fault::kCrash, Fault::kExpulsion, Fault::kRankDeath}.at(seed % 3),
               machine, &drop);
    job.run();
    const ModelCall& restore = job.restore(1);
    job.run();
    ASSERT_EQ(site.step_after_power_cut(), job.restored(restore));
  }
}

TEST(CheckpointFolders, KeepTheLastSyncedWheneverANewPackIsDeleted) {
  int failed = 0;
  for (int at = 0; at < 60; ++at) {
    Site site(at, 3, {100});
    site.save_and_sync(1);
    ASSERT_EQ(site.job.finish(site.job.save(2)), Outcome::kDone);
    int left = at;
    site.folder.on_operation = [&](const std::string&) {
      if (left-- == 0) site.folder.remove("pack-1-0-1-2");
    };
    if (site.job.finish(site.job.sync(0)) == Outcome::kDone) continue;
    ++failed;
    ASSERT_EQ(site.step_after_power_cut(), 1) << "operation " << at;
  }
  EXPECT_GT(failed, 15);
}

TEST(CheckpointFolders, WriteEveryNameAgainThatSharedALostPack) {
  Site site(1, 3, {100});
  Story& job = site.job;
  for (const char* name : {"b", "a"}) {
    job.name = Name::of(name);
    ASSERT_EQ(job.finish(job.save(1)), Outcome::kDone);
  }
  job.pass_time(timing::kWriteEvery);
  for (const bool is_gathering : {true, false}) {
    job.disk_is_stuck = is_gathering;
    job.run();
  }
  ASSERT_EQ(site.packs().size(), 1);
  site.folder.remove(name_of(*site.packs().begin()));
  ASSERT_EQ(job.finish(job.sync(0)), Outcome::kFileError);
  site.close();
  job.name = Name::of("b");
  EXPECT_EQ(site.step_after_power_cut(), 1);
}

TEST(CheckpointFolders, KeepANameWhoseDropHasFailed) {
  int refused = 0;
  for (int seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(seed, 5);
    Story& job = site.job;
    site.save_and_sync(1);
    int left = seed / 4;
    site.folder.on_operation = [&](const std::string& name) {
      if (left-- == 0) throw disk::FileError(name, EIO);
    };
    const ModelCall& drop = job.drop(0);
    while (drop.outcome == Outcome::kNone) ASSERT_TRUE(job.step());
    if (drop.outcome == Outcome::kDone) continue;
    ++refused;
    ASSERT_EQ(site.step_after_power_cut(), 1);
    job.crash(job.registrar(0));
    ASSERT_EQ(job.settled_step(), 1);
  }
  EXPECT_GT(refused, 30);
}

// The machine of the first copy is frozen, and then takes the others for crashed.
TEST(CheckpointFolders, NeverReplaceAnEntryByAnOlderSave) {
  Site site(1, 3, {100});
  Story& job = site.job;
  const MachineId sleeper = job.cataloguer(2);
  for (int i = 0; job.registrar(2) != sleeper; ++i) job.name = Name::of(std::to_string(i));
  ASSERT_EQ(job.finish(job.save(1, 2 * sleeper)), Outcome::kDone);
  job.silence(sleeper, true);
  job.tell_only({job.cataloguer(0), job.cataloguer(1)}, sleeper, MachineState::kExpelled);
  const Rank other = 2 * job.cataloguer(0);
  ASSERT_EQ(job.finish(job.save(2, other)), Outcome::kDone);
  ASSERT_EQ(job.finish(job.sync(other)), Outcome::kDone);
  for (const std::uint32_t term : {0, 1})
    job.tell_only({sleeper}, job.cataloguer(term), MachineState::kCrashed);
  for (int seconds = 0; seconds < 3; ++seconds, job.run()) job.pass_time(timing::kWriteEvery);
  EXPECT_EQ(site.step_after_power_cut(), 2);
}

TEST(CheckpointFolders, ChangeNothingOfAJobThatBeganAfterTheFolderWasEmptied) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Site site(seed, 4);
    Story& job = site.job;
    ModelFiles::Nodes backup = site.folder.nodes;
    backup.erase("writer-1-0");
    job.make_owner_file("job-1-first");
    site.save_and_sync(1);
    for (const std::string& name : site.folder.list()) site.folder.remove(name);
    if (seed % 4 < 2) site.folder.nodes = backup;
    Story later(seed, 4, 2, kSizes, &site.folder);
    for (const std::int64_t step : {5, 6}) {
      ASSERT_EQ(later.finish(later.save(step)), Outcome::kDone);
      ASSERT_EQ(later.finish(later.sync(0)), Outcome::kDone);
    }
    const std::vector<std::string> before = site.folder.list();
    if (seed % 2 == 0) job.crash(job.cataloguer(0));
    ASSERT_EQ(job.finish(job.save(2)), Outcome::kDone);
    ASSERT_EQ(job.finish(job.sync(0)), Outcome::kFileError);
    ASSERT_EQ(job.finish(job.drop(0)), Outcome::kFileError);
    ASSERT_EQ(site.folder.list(), before);
    ASSERT_EQ(site.step_after_power_cut(), 6);
  }
}

TEST(CheckpointFolders, NameADamagedFileAndChangeNeitherItNorTheWindow) {
  Site site(1, 3);
  site.save_and_sync(1);
  const std::string pack = name_of(
      read_contents(site.folder).catalog.value().entries.at(site.job.name)[0].segments[0].pack);
  site.folder.nodes.at(pack)->bytes.at(0) ^= std::byte{1};
  for (int job = 0; job < 2; ++job) {
    Story later(job, 4, 1, kSizes, &site.folder);
    later.name = site.job.name;
    const ModelCall& restore = later.restore(1);
    ASSERT_EQ(later.finish(restore), Outcome::kFileError);
    ASSERT_TRUE(later.holds(restore, Story::kUnsaved));
    ASSERT_EQ(later.events.at(0).trouble, pack + " is damaged");
    ASSERT_EQ(later.memory(), 0);
  }
}

TEST(CheckpointFolders, CountNothingOfAJobThatHasLostTheFolder) {
  for (int seed = 0; seed < 100; ++seed) {
    Site site(seed, 3);
    Story& job = site.job;
    site.save_and_sync(1);
    ASSERT_EQ(job.finish(job.save(2)), Outcome::kDone);
    job.pass_time(timing::kWriteEvery);
    job.run(seed / 2);
    Story later(seed, 2, 2, kSizes, &site.folder);
    ASSERT_EQ(later.finish(later.save(3)), Outcome::kDone);
    ASSERT_EQ(later.finish(later.sync(0)), Outcome::kDone);
    if (seed % 2 == 0) job.crash(job.cataloguer(0));
    job.run();
    ASSERT_EQ(job.finish(job.sync(0)), Outcome::kFileError);
    ASSERT_EQ(job.finish(job.drop(0)), Outcome::kFileError);
    ASSERT_TRUE(site.has_told("taken over"));
    ASSERT_EQ(site.step_after_power_cut(), 3);
  }
}

TEST(CheckpointFolders, NeedFilesInProportionToTheMachines) {
  constexpr MachineId kMachines = 4;
  ModelFiles folder;
  Story job(1, kMachines, 16, {100}, &folder);
  for (Rank rank = 0; rank < 16 * kMachines; ++rank) {
    job.name = Name::of(std::to_string(rank));
    ASSERT_EQ(job.finish(job.save(1, rank)), Outcome::kDone);
  }
  job.disk_is_stuck = true;  // for the moment in which a machine gathers its writes
  job.pass_time(timing::kWriteEvery);
  job.run();
  job.disk_is_stuck = false;
  job.run();
  EXPECT_EQ(read_contents(folder).catalog.value().entries.size(), 16 * kMachines);
  EXPECT_EQ(folder.list().size(), kMachines + 3);
}

TEST(CheckpointFolders, AreNeededForASync) {
  Story job(1, 2, 2, kSizes);
  ASSERT_EQ(job.finish(job.save(1)), Outcome::kDone);
  EXPECT_EQ(job.finish(job.sync(0)), Outcome::kNoFolder);
  EXPECT_EQ(job.settled_step(), 1);
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
