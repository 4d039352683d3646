// When the event of a restart is told.
#include "launch/machine/restart_costs.hpp"

#include <gtest/gtest.h>

#include "base/attempt_id.hpp"

namespace tidelock::launch {
namespace {

struct SecondAttempt : testing::Test {
  SecondAttempt() {
    const WorldId first = start(1, 1s);
    costs.ended(directory, first, Standing{.since = 1s}, 10s);
    world = start(2, 10s);
    account.opened_at = 10s;
  }

  WorldId start(std::uint32_t number, Time now) {
    const WorldId id =
        directory.add_world({.token = AttemptId{0, number}.token(), .slots = {{0, {}, 2}}});
    costs.started(directory, id, {{"team", 0}}, now);
    return id;
  }

  std::vector<Json> events_at(Time now) {
    standing.update(account, now);
    costs.look_at(world, standing, now);
    return costs.take();
  }

  const Job job{.machines = {{"only"}}, .machine_of = {0, 0}};
  Directory directory{job};
  RestartCosts costs{0};
  WorldId world{};
  wire::TimeAccount account{};
  Standing standing{.since = 10s};
};

TEST_F(SecondAttempt, IsToldAfterAMinuteWithoutARestore) {
  EXPECT_TRUE(events_at(69s).empty());
  EXPECT_EQ(events_at(70s).size(), 1);
}

TEST_F(SecondAttempt, CountsAllOfALongerRestore) {
  account.use = wire::Use::kRecovering;
  EXPECT_TRUE(events_at(100s).empty());
  account.use = wire::Use::kComputing;
  account.restored.noted_at = 110s;
  account.restored.step = 50;
  const std::vector<Json> events = events_at(111s);
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].at("seconds"), 100);
  EXPECT_EQ(events[0].at("step"), 50);
}

}  // namespace
}  // namespace tidelock::launch
