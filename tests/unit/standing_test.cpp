// When a machine may be sure that it has not been expelled.
#include "protocol/standing.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol {
namespace {

Standing first_of(std::size_t machines) {
  Job job;
  job.machines.resize(machines);
  job.expel_after = 5s;
  return {job, 0};
}

TEST(Standing, HalfOfTheMembersSettleNothing) {
  Standing standing = first_of(6);
  EXPECT_EQ(standing.renew_lease({}), kLongAgo);
  standing.vouched(1, 2);
  standing.vouched(2, 2);
  standing.vouched(3, 1);
  EXPECT_EQ(standing.settled(), 1);
  EXPECT_EQ(standing.to_ask(2), (std::vector<MachineId>{3, 4, 5}));
  standing.machine_changed(4, MachineState::kUnreachable);
  EXPECT_EQ(standing.settled(), 1);
  standing.machine_changed(4, MachineState::kExpelled);
  EXPECT_EQ(standing.settled(), 2);
  EXPECT_TRUE(standing.to_ask(2).empty());
}

TEST(Standing, ALargeJobsLeaseEndsWithAPauseOrWithItsMajority) {
  Standing standing = first_of(100);
  EXPECT_TRUE(standing.to_ask(1).empty());
  const Time until = standing.renew_lease({0s, 0s});
  EXPECT_GT(until, 0s);
  EXPECT_LT(until, 1400ms);
  EXPECT_LT(standing.renew_lease({1500ms, 200ms}), 1500ms);
  EXPECT_LT(standing.renew_lease({4900ms, 3600ms}), 4900ms);
  EXPECT_GT(standing.renew_lease({7300ms, 6s}), 7300ms);
  for (MachineId machine = 50; machine < 100; ++machine) {
    standing.machine_changed(machine, MachineState::kUnreachable);
  }
  EXPECT_EQ(standing.renew_lease({7400ms, 6100ms}), kLongAgo);
}

}  // namespace
}  // namespace tidelock::protocol
