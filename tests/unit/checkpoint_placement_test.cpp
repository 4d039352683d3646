// Where copies and lists go as machines fall silent, turn slow, drain and share failure domains.
#include <gtest/gtest.h>

#include "unit/checkpoint_story.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// The domains are uneven, and have nothing to do with the order of the hosts.
TEST(CheckpointPlacement, OutlivesOneNamedDomainAfterAnother) {
  for (int seed = 0; seed < 300; ++seed) {
    std::vector<std::string> domains{"a", "a", "a", "a", "a", "a", "b", "b", "b", "c", "d", "d"};
    std::ranges::shuffle(domains, std::mt19937(seed));
    Story story(seed, 12, 2, {100, 100, 100}, nullptr, domains);
    ASSERT_EQ(story.finish(story.save(1, static_cast<Rank>(story.below(24)))), Outcome::kDone);
    for (int i = 0; i < 3; ++i) {
      for (MachineId machine = 0; machine < 12; ++machine) {
        if (domains[machine][0] == 'a' + (seed + i) % 3) story.crash(machine);
      }
      ASSERT_EQ(story.settled_step(), 1) << "seed " << seed;
    }
  }
}

TEST(CheckpointPlacement, RepairsIntoAnotherDomainWhereverTheRestoreIs) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 6, 1, {1'000'000}, nullptr, {"a", "a", "a", "b", "b", "b"});
    story.has_slow_paths = false;
    story.is_incompressible = true;  // since the bytes held show where the copies are
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    ASSERT_EQ(story.memory(3), story.bytes());
    story.stores_work = false;
    story.crash(0);
    story.run();
    const ModelCall& restore = story.restore(4 + seed % 2);
    story.run();
    story.stores_work = true;
    const auto is_said_whole = [&] {
      const auto shown = story.status();
      return shown.size() == 1 && shown[0].copies == 2;
    };
    ASSERT_FALSE(is_said_whole());
    while (!is_said_whole()) ASSERT_TRUE(story.step());
    ASSERT_EQ(story.memory(1) + story.memory(2), story.bytes());
    ASSERT_EQ(story.finish(restore), Outcome::kDone);
    EXPECT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointPlacement, KnowsWhichLossesCanTakeAWholeList) {
  for (int seed = 0; seed < 400; ++seed) {
    std::mt19937 random(seed);
    const MachineId machines = 4 + seed % 29;
    std::vector<std::string> domains(machines);
    for (std::string& domain : domains) domain = std::string(random() % (1 + seed % 3), 'd');
    const Story story(seed, machines, 1, {100}, nullptr, domains);
    const auto is_in_doubt = [&](const std::vector<MachineId>& lost) {
      Layout layout(story.directory());
      for (const MachineId machine : lost) layout.set_state(machine, MachineState::kCrashed);
      return layout.may_have_listed_alone(lost);
    };
    const Layout before(story.directory());
    const Name name = Name::of(std::to_string(seed));
    std::vector<MachineId> holders;
    for (const StoreId store : before.holders(name).stores) holders.push_back(store.machine);
    std::vector<MachineId> quarter;
    std::vector<MachineId> domain;
    for (MachineId i = 0; i < machines; ++i) {
      if (i < machines / 4) quarter.push_back((seed + i) % machines);
      if (domains[i] == domains[0]) domain.push_back(i);
    }
    EXPECT_TRUE(is_in_doubt(holders)) << "seed " << seed;
    EXPECT_FALSE(is_in_doubt(quarter)) << "seed " << seed;
    EXPECT_EQ(is_in_doubt(domain), domain.size() == machines) << "seed " << seed;
  }
}

// Each leaves at the first moment at which its stores allow it, however little it has heard.
TEST(CheckpointPlacement, LetsAllButTwoMachinesDrainTogether) {
  constexpr MachineId kMachines = 9;
  for (int seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, kMachines, 2, {900, 900, 900});
    ASSERT_EQ(story.finish(story.save(1, static_cast<Rank>(story.below(18)))), Outcome::kDone);
    std::vector<MachineId> draining(kMachines);
    std::iota(draining.begin(), draining.end(), 0);
    std::ranges::shuffle(draining, std::mt19937(seed));
    draining.resize(1 + seed % (kMachines - 2));
    for (const MachineId machine : draining) story.set_readiness(machine, Readiness::kDraining);
    while (story.step()) {
      std::erase_if(draining, [&](MachineId machine) { return story.leave_if_drained(machine); });
    }
    ASSERT_TRUE(draining.empty());
    ASSERT_EQ(story.settled_step(), 1);
  }
}

TEST(CheckpointPlacement, DrainsAHostHoweverOftenHostsHaveLeftAndReturned) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 6, 2, {900, 900}, nullptr, {"a", "b", "c", "a", "b", "c"});
    std::array<MachineId, 6> hosts{0, 1, 2, 3, 4, 5};
    const auto work = [&] {
      const Rank first = 2 * hosts.at(story.below(6));
      story.below(6) == 0 ? story.drop(first) : story.save(1, first);
      story.run(static_cast<int>(story.below(150)));
    };
    for (int step = 1; step < 12; ++step, work()) {
      const std::size_t host = story.below(6);
      const std::size_t fault = story.below(4);
      if (fault < 3) {
        fault == 0 ? story.expel(hosts[host]) : story.crash(hosts[host]);
        if (fault == 2) story.crash(hosts[(host + 3) % 6]);
      } else {
        story.set_readiness(hosts[host], Readiness::kDraining);
        work();
        story.run();
        story.pass_time(timing::kCopyAgainAfter);
        story.run();
        ASSERT_TRUE(story.leave_if_drained(hosts[host])) << "step " << step;
      }
      work();
      hosts[host] = story.join(hosts[host]);
      if (fault == 2) hosts[(host + 3) % 6] = story.join(hosts[(host + 3) % 6]);
    }
  }
}

TEST(CheckpointPlacement, KeepsCopiesOnADrainingMachineWithoutTwoOthers) {
  Story story(1, 3, 1, {900});
  ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
  story.set_readiness(2, Readiness::kDraining);
  story.run();
  story.set_readiness(0, Readiness::kDraining);
  story.run();
  EXPECT_FALSE(story.leave_if_drained(0));
  story.set_readiness(2, Readiness::kReady);
  story.run();
  EXPECT_TRUE(story.leave_if_drained(0));
  EXPECT_EQ(story.settled_step(), 1);
  EXPECT_TRUE(story.events.empty());
}

TEST(CheckpointPlacement, LosesNothingToACrashDuringAMove) {
  for (int seed = 0; seed < 1000; ++seed) {
    Story story(seed, 5, 1, {70'000});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.set_readiness(0, Readiness::kDraining);
    story.run(seed / 5 % 40);
    story.crash(seed % 5);
    ASSERT_EQ(story.settled_step(), 1) << "seed " << seed;
    ASSERT_EQ(story.memory(0), 0);
  }
}

// Machine 4 has the second copy. The names whose lists it holds do have to wait for it.
TEST(CheckpointPlacement, SavesWithoutASilentPartner) {
  int passed = 0;
  for (int seed = 0; seed < 300; ++seed) {
    Story story(seed, 8, 1, {200'000});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    if (story.registrar(0) == 4 || story.registrar(1) == 4 || story.registrar(2) == 4) continue;
    const ModelCall& save = story.save(2);
    story.run(seed % 8);
    story.silence(4, true);
    ASSERT_EQ(story.finish(save), Outcome::kDone) << "seed " << seed;
    ASSERT_EQ(story.finish(story.save(3)), Outcome::kDone);
    seed % 3 == 0 ? story.expel(4) : story.silence(4, false);
    ASSERT_EQ(story.settled_step(), 3);
    ++passed;
  }
  EXPECT_GT(passed, 100);
}

TEST(CheckpointPlacement, RestoresFromTheOtherCopyWheneverTheSourceFallsSilent) {
  int passed = 0;
  for (int seed = 0; seed < 300; ++seed) {
    Story story(seed, 8, 1, {400'000});
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    if (story.registrar(0) == 0 || story.registrar(1) == 0 || story.registrar(2) == 0) continue;
    const ModelCall& restore = story.restore(1);
    story.run(seed % 50);
    story.silence(0, true);
    ASSERT_EQ(story.finish(restore), Outcome::kDone) << "seed " << seed;
    ASSERT_EQ(story.restored(restore), 1);
    story.silence(0, false);
    ASSERT_EQ(story.settled_step(), 1);
    ++passed;
  }
  EXPECT_GT(passed, 100);
}

TEST(CheckpointPlacement, KeepsTwoCopiesInOneDomainOnlyWhileTheOtherHasNoMemory) {
  for (int seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Story story(seed, 6, 1, {900}, nullptr, {"a", "a", "a", "b", "b", "a"});
    const auto wait = [&] {
      for (int seconds = 0; seconds < 5; ++seconds, story.run()) story.pass_time(1s);
    };
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    story.limit_memory(4, 0);
    seed % 2 == 0 ? story.crash(3) : story.set_readiness(3, Readiness::kDraining);
    wait();
    ASSERT_TRUE(seed % 2 == 0 || story.leave_if_drained(3));
    ASSERT_EQ(story.settled_step(), 1);
    ASSERT_EQ(story.finish(story.save(2)), Outcome::kDone);
    story.limit_memory(4, 1'000'000);
    wait();
    ASSERT_EQ(story.settled_step(), 2);
    ASSERT_EQ(story.memory(4), story.bytes());
  }
}

TEST(CheckpointPlacement, DrainsAMachineWhicheverOtherIsSlow) {
  for (MachineId drained = 0; drained < 3; ++drained) {
    for (const MachineId slow : {(drained + 1) % 3, (drained + 2) % 3}) {
      Story story(1, 3, 1, {900, 900});
      ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
      story.set_readiness(slow, Readiness::kSlow);
      story.run();
      story.set_readiness(drained, Readiness::kDraining);
      story.run();
      EXPECT_TRUE(story.leave_if_drained(drained));
      EXPECT_EQ(story.settled_step(), 1);
    }
  }
}

TEST(CheckpointPlacement, GivesNoCopyToASlowOrJoiningMachine) {
  for (const Readiness readiness : {Readiness::kSlow, Readiness::kJoining}) {
    Story story(1, 8, 1, {900});
    story.set_readiness(4, readiness);
    story.run();
    ASSERT_EQ(story.finish(story.save(1)), Outcome::kDone);
    EXPECT_EQ(story.settled_step(), 1);
    EXPECT_EQ(story.memory(4), 0);
  }
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
