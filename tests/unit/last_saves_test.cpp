// Meetings, pacers and musters together, with model ranks: each name is saved, and each move ends.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "mpi/state/meeting.hpp"
#include "protocol/checkpoint/muster.hpp"
#include "protocol/checkpoint/pacer.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using mpi::state::Decision;
using mpi::state::Vote;
using wire::Course;

constexpr Time kTick = 10ms;
constexpr Time kInterval = 5s;

struct Group {
  wire::CheckpointName name;
  std::vector<Rank> ranks;
  Time step_takes{};
  Time save_takes{};
  std::int64_t step = 0;
  std::int64_t saved_step = 0;
  std::int64_t stride = 1;
  std::int64_t next_meeting = 1;
  Time busy_until{};
  Time met_at{};
  Time saved_at{};
  std::optional<Time> save_began;
  std::int64_t saving_step = 0;
  bool is_waiting = false;  // for that save
  bool stands_still = false;
};

// One world. Rank r lies on machine r modulo their number. Coupled groups keep in step.
struct World {
  explicit World(int seed) : random(seed), is_coupled(seed % 2 == 0) {
    for (MachineId machine = below(4); machines.size() <= machine;) {
      machines.push_back(machines.size());
      pacers.emplace_back(kInterval, 0s, [](std::size_t) { return true; });
      musters.emplace_back();
    }
    for (int count = 1 + below(4); count > 0; --count) {
      Group& group =
          groups.emplace_back(Group{.name = wire::CheckpointName::of(std::to_string(count)),
                                    .step_takes = kTick * (1 + below(40)),
                                    .save_takes = kTick * (1 + below(300))});
      for (int size = 1 + below(3); size > 0; --size) group.ranks.push_back(ranks++);
    }
  }

  unsigned below(unsigned limit) { return random() % limit; }
  Pacer& pacer_of(Rank rank) { return pacers[rank % machines.size()]; }
  bool is_told_to_stand(const Group& group) {
    return std::ranges::all_of(group.ranks, [&](Rank rank) {
      return pacer_of(rank).course(rank, now) == Course::kStandStill;
    });
  }

  void meet(Group& group) {
    std::optional<Vote> all;
    for (const Rank rank : group.ranks) {
      const auto interval = pacer_of(rank).advise(rank, {}, now, group.name);
      const Vote own{.since_meeting = now - group.met_at,
                     .since_save = now - group.saved_at,
                     .interval = interval.value_or(-1ns),
                     .is_asked = !interval,
                     .is_leaving = pacer_of(rank).course(rank, now) != Course::kStay,
                     .is_saving = group.save_began.has_value()};
      all = all ? combine(*all, own) : own;
    }
    const Decision decision = decide(all.value());
    if (decision.save == Decision::Save::kLast && group.save_began) end_save(group);
    if (decision.save != Decision::Save::kNone) {
      group.save_began = now;
      group.saving_step = group.step;
      group.is_waiting = decision.save == Decision::Save::kLast;
      for (const Rank rank : group.ranks)
        pacer_of(rank).save_began(rank, group.name, group.is_waiting);
    }
    group.stride = mpi::state::next_stride(group.stride, all->since_meeting, decision.longest_gap);
    group.next_meeting = group.step + group.stride;
    group.met_at = now;
    group.stands_still = !group.is_waiting && is_told_to_stand(group);
  }

  void end_save(Group& group) {
    for (const Rank rank : group.ranks) pacer_of(rank).save_ended(rank, true, group.name, now);
    group.saved_at = std::exchange(group.save_began, {}).value();
    group.saved_step = group.saving_step;
    if (std::exchange(group.is_waiting, false)) group.stands_still = is_told_to_stand(group);
  }

  void compute(Group& group) {
    if (group.save_began && now >= *group.save_began + group.save_takes) end_save(group);
    group.stands_still = group.stands_still && is_told_to_stand(group);
    if (group.is_waiting || group.stands_still || now < group.busy_until) return;
    if (is_coupled && group.step > std::ranges::min(groups, {}, &Group::step).step) return;
    group.busy_until = now + group.step_takes;
    if (++group.step == group.next_meeting) meet(group);
  }

  void look(MachineId self) {
    const bool attends =
        musters[self].attends(mover == self ? Muster::Wish::kSummon : Muster::Wish::kNone, now);
    Tally own;
    for (Rank rank = self; rank < ranks; rank += machines.size()) {
      attends ? pacers[self].ask_to_save(rank) : pacers[self].let_stay(rank);
      own.merge(pacers[self].tally(rank));
    }
    for (const auto& [to, note] : musters[self].look(self, machines, own, now)) {
      if (below(100) >= loss_percent) musters[to].receive(self, note, now);
    }
    for (Rank rank = self; rank < ranks; rank += machines.size())
      pacers[self].note_tally(rank, musters[self].tally());
  }

  void tick() {
    now += kTick;
    for (Group& group : groups) compute(group);
    for (const MachineId machine : machines) {
      if ((now / kTick + 3 * machine) % 10 == 0) look(machine);
    }
  }
  void run_for(Time length) {
    for (const Time end = now + length; now < end;) tick();
  }
  // Returns once some machine, which wants the world to move, may kill it.
  bool saves_to_move() {
    mover = below(machines.size());
    for (const Time end = now + 30s; now < end; tick()) {
      const Tally& tally = musters[*mover].tally();
      if (tally.is_saved() && tally.has_stopped != 0) return true;
    }
    return false;
  }

  std::mt19937 random;
  const bool is_coupled;
  unsigned loss_percent = 0;
  Time now{};
  Rank ranks = 0;
  std::vector<MachineId> machines;
  std::deque<Pacer> pacers;
  std::vector<Muster> musters;
  std::vector<Group> groups;
  std::optional<MachineId> mover;
};

TEST(LastSaves, EachNameIsSavedWithinTwoIntervals) {
  for (int seed = 0; seed < 100; ++seed) {
    for (World world(seed); world.now < 60s; world.tick()) {
      for (const Group& group : world.groups)
        ASSERT_LT(world.now - group.saved_at, 2 * kInterval) << "seed " << seed;
    }
  }
}

TEST(LastSaves, AMoveWaitsForEveryGroupAndAllThenStandStill) {
  for (int seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    World world(seed);
    world.loss_percent = seed % 3 * 20;
    world.run_for(3s + kTick * world.below(1000));
    const std::vector<Group> before = world.groups;
    ASSERT_TRUE(world.saves_to_move());
    for (std::size_t i = 0; i < before.size(); ++i)
      EXPECT_GT(world.groups[i].saved_step, before[i].step);
    if (before.size() == 1) {
      EXPECT_EQ(world.groups[0].saved_step, world.groups[0].step);
    }
    world.run_for(5s);
    const std::vector<Group> after = world.groups;
    world.run_for(5s);
    for (std::size_t i = 0; i < after.size(); ++i) EXPECT_EQ(world.groups[i].step, after[i].step);
  }
}

TEST(LastSaves, AWorldGoesOnIfItsMoveIsCalledOffAndSavesAgainForTheNext) {
  for (int seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    World world(seed);
    world.run_for(3s);
    ASSERT_TRUE(world.saves_to_move());
    world.mover.reset();
    const std::vector<Group> before = world.groups;
    world.run_for(3 * Muster::kLapsesAfter);
    const std::vector<Group> after = world.groups;
    ASSERT_TRUE(world.saves_to_move());
    for (std::size_t i = 0; i < before.size(); ++i) {
      EXPECT_GT(after[i].step, before[i].step);
      EXPECT_GT(world.groups[i].saved_step, after[i].step);
    }
  }
}

TEST(LastSaves, NoRankStandsStillForLongWhileAMachineIsUnheard) {
  for (int seed = 0; seed < 100; ++seed) {
    World world(seed);
    if (world.machines.size() == 1) continue;
    world.loss_percent = 100;
    world.run_for(3s);
    ASSERT_FALSE(world.saves_to_move()) << "seed " << seed;
    EXPECT_TRUE(std::ranges::none_of(world.groups, &Group::stands_still)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tidelock::protocol::checkpoint
