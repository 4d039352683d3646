// Which teams move to empty machines, in a model where a pod goes at its busiest machine's pace.
#include "protocol/ensemble/balancer.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/health/cores.hpp"

namespace tidelock::protocol::ensemble {
namespace {

constexpr std::uint32_t kSlots = 8;
constexpr std::uint32_t kPod = 4;

// Each team has one rank on each machine of its pod.
struct Job {
  Job(std::uint32_t pods, std::uint32_t spares) : slowness(pods * kPod + spares, 1) {
    for (std::uint32_t team = 0; team < pods * kSlots; ++team) {
      for (MachineId id = 0; id < kPod; ++id)
        teams[WorldId{worlds}].push_back({team / kSlots * kPod + id, SlotId{team % kSlots}});
      ++worlds;
    }
  }

  void finish_pod(std::uint32_t pod) {
    std::erase_if(teams, [=](const auto& each) { return each.second[0].machine / kPod == pod; });
    is_ending = true;
  }

  std::vector<std::uint32_t> ranks() const {
    std::vector<std::uint32_t> counts(slowness.size());
    for (const auto& [world, places] : teams) {
      for (const Place place : places) ++counts[place.machine];
    }
    return counts;
  }

  void report() {
    const std::vector<std::uint32_t> counts = ranks();
    double highest = 0;
    for (MachineId id = 0; id < counts.size(); ++id)
      highest = std::max(highest, counts[id] * slowness[id]);
    for (MachineId id = 0; id < counts.size(); ++id) {
      Load load = typical;
      load.step = now / 1s;
      load.kernel = is_one_host ? 0 : id;
      load.offering_ranks *= counts[id];
      load.busy = counts[id] == 0 ? busy_when_empty
                                  : std::uint32_t(load.busy * counts[id] * slowness[id] / highest);
      balancer.note_load(id, load, now);
    }
  }

  // Returns the second of the first move, or 0.
  int run(int seconds) {
    int first = 0;
    for (int second = 1; second <= seconds; ++second, now += 1s) {
      report();
      std::vector<MachineOffer> offers;
      for (const std::uint32_t count : ranks()) {
        offers.push_back({.slots = kSlots});
        if (count < kSlots) offers.back().free = {{0, SlotId{count}, kSlots - count}};
      }
      balancer.plan(teams, offers, is_ending, now);
      for (MachineId id = 0; id < offers.size(); ++id) {
        for (const WorldId world : balancer.orders_for(id)) {
          if (first == 0) first = second;
          if (obeys) move(world);
        }
      }
    }
    return first;
  }

  void move(WorldId world) {
    std::vector<Place> places = teams.extract(world).mapped();
    for (const auto [from, to] : balancer.take_move(world))
      std::ranges::find(places, from, &Place::machine)->machine = to;
    teams[WorldId{worlds++}] = places;
    ++moves;
  }

  std::vector<double> slowness;  // by machine
  Load typical{.bytes = 1 << 20, .cores = 3, .core_count = 2, .offering_ranks = 1, .busy = 990};
  std::uint32_t busy_when_empty = 10;
  bool is_one_host = false;
  bool is_ending = false;
  bool obeys = true;
  Balancer balancer;
  Balancer::Teams teams;
  std::uint32_t worlds = 1;
  int moves = 0;
  Time now{};
};

using Counts = std::vector<std::uint32_t>;

Job with_slow_machine(std::uint32_t spares = 1) {
  Job job(1, spares);
  job.slowness[2] = 2;
  return job;
}

TEST(Balancer, HalvesTheMachineThatSetsThePaceOnceThatHasCostAsMuchAsAMove) {
  Job job = with_slow_machine();
  EXPECT_EQ(job.run(600), 12);
  EXPECT_EQ(job.ranks(), (Counts{8, 8, 4, 8, 4}));
  EXPECT_EQ(job.moves, 4);
  // Neighbours in the slots share a core.
  for (const auto& [world, places] : job.teams)
    EXPECT_EQ(places[2].machine, number_of(places[2].slot) % 2 == 0 ? 2 : 4);

  Job large = with_slow_machine();
  large.typical.bytes = 8'000'000'000;
  EXPECT_EQ(large.run(600), 108);
}

TEST(Balancer, MovesNothingAmongEqualMachines) {
  Job job(2, 20);
  job.slowness[1] = 1.1;
  EXPECT_EQ(job.run(600), 0);
}

TEST(Balancer, MovesTheSameTeamsOffAllSlowMachines) {
  Job job = with_slow_machine(4);
  job.slowness[0] = 1.9;
  job.run(600);
  EXPECT_EQ(job.ranks(), (Counts{4, 8, 4, 8, 4, 4, 0, 0}));
  EXPECT_EQ(job.moves, 4);
}

TEST(Balancer, KeepsHalfOfTheSpareMachinesForLosses) {
  Job job = with_slow_machine(2);
  job.slowness[2] = 8;
  job.run(600);
  EXPECT_EQ(job.ranks(), (Counts{8, 8, 4, 8, 4, 0}));
}

TEST(Balancer, MovesNothingWhereThatWouldGainNothing) {
  const auto moves_if = [](auto change) {
    Job job = with_slow_machine();
    change(job);
    return job.run(600) != 0;
  };
  EXPECT_FALSE(moves_if([](Job& job) { job.slowness[0] = 1.9; }));  // the next would set the pace
  EXPECT_FALSE(moves_if([](Job& job) { job.slowness[2] = 1.2; }));  // too little to show
  EXPECT_FALSE(moves_if([](Job& job) { job.typical.busy = 700; }));
  EXPECT_FALSE(moves_if([](Job& job) { job.typical.core_count = kSlots; }));
  EXPECT_FALSE(moves_if([](Job& job) { job.typical.offering_ranks = 0; }));
  EXPECT_FALSE(moves_if([](Job& job) { job.busy_when_empty = 600; }));
  EXPECT_FALSE(moves_if([](Job& job) { job.is_one_host = true; }));
}

TEST(Balancer, SpreadsTheLastTeamsIfEnoughOfTheirTasksIsLeft) {
  Job job(2, 0);
  job.typical.last_step = 100;
  job.finish_pod(0);
  EXPECT_EQ(job.run(90), 5);
  EXPECT_EQ(job.ranks(), Counts(8, 4));

  Job nearly_done(2, 0);
  nearly_done.typical.last_step = 100;
  EXPECT_EQ(nearly_done.run(90), 0);
  nearly_done.finish_pod(0);
  EXPECT_EQ(nearly_done.run(10), 0);
}

TEST(Balancer, SpreadsTheLastTeamsOfCrowdedCoresOnlyIfMoreIsLeft) {
  const auto moves = [](std::uint32_t ranks_per_core, int steps) {
    Job job(2, 0);
    job.typical.offering_ranks = ranks_per_core * job.typical.core_count / kSlots;
    job.typical.last_step = steps;
    job.finish_pod(0);
    return job.run(steps) != 0;
  };
  EXPECT_TRUE(moves(4, 30));
  EXPECT_FALSE(moves(64, 30));
  EXPECT_TRUE(moves(64, 60));
}

TEST(Balancer, PassesOverAnEmptyMachineThatWasSlow) {
  Job job(2, 0);
  job.slowness[0] = job.slowness[kPod] = 2;
  job.typical.last_step = 100;
  job.run(30);
  job.finish_pod(0);
  job.run(70);
  EXPECT_EQ(job.ranks(), (Counts{0, 4, 0, 0, 4, 8, 8, 8}));
}

TEST(Balancer, SpreadsTasksThatOutlastAllOthersOnceTheWaitHasCostAsMuchAsAMove) {
  Job job(2, 0);
  job.typical.last_step = 50;
  job.run(100);
  job.finish_pod(0);
  EXPECT_EQ(job.run(100), 11);
}

TEST(CoresUsed, StayThoseOfAllRanksWhenOneIsLeft) {
  health::CoresUsed used;
  EXPECT_EQ(used.widen({.cores = 0xff, .core_count = 8}).core_count, 8);
  EXPECT_EQ(used.widen({.cores = 3, .core_count = 2, .ranks = 8}).core_count, 2);
  const health::CoreReading last = used.widen({.cores = 2, .ranks = 8, .busy = {0.25, 0.75, 1}});
  EXPECT_EQ(last.core_count, 2);
  EXPECT_EQ(last.busy_share(), 0.5);
}

TEST(StepRate, ForeseesATasksEndByItsLatestSteps) {
  StepRate rate;
  Time now{};
  for (int step = 0; step <= 100; step += 10) rate.note(step, now += 1s);
  EXPECT_EQ(rate.seconds_left(400), 30);
  EXPECT_EQ(rate.seconds_left(99), std::nullopt);
  for (int step = 101; step <= 110; ++step) rate.note(step, now += 1s);
  EXPECT_EQ(rate.seconds_left(400), 290);
  for (int second = 0; second < 10; ++second) rate.note(110, now += 1s);
  EXPECT_EQ(rate.seconds_left(400), std::nullopt);
  for (const int step : {0, 20}) rate.note(step, now += 1s);
  EXPECT_EQ(rate.seconds_left(400), 19);
}

TEST(Balancer, PromisesAnEmptyMachineOnlyOnce) {
  Job job(2, 1);
  job.slowness[0] = job.slowness[kPod] = 2;
  job.obeys = false;
  job.run(60);
  EXPECT_EQ(job.balancer.orders_for(0).size() + job.balancer.orders_for(kPod).size(), 4);
}

}  // namespace
}  // namespace tidelock::protocol::ensemble
