// When ranks may leave the cores of their workers.
#include "launch/machine/binding.hpp"

#include <gtest/gtest.h>

namespace tidelock::launch {
namespace {

Plan teams_on_two_hosts(std::size_t ranks_per_processor) {
  Plan plan;
  plan.teams.size = 2;
  for (const char* ip : {"192.0.2.1", "192.0.2.2"}) {
    plan.hosts.push_back(
        {.address = {.ip = *Ip::parse(ip)},
         .slots = static_cast<std::uint32_t>(ranks_per_processor * allowed_processors().size())});
  }
  return plan;
}

Processors first_pool(const Plan& plan) { return Binding(plan, 1).pool_for(SlotId{0}); }

TEST(Binding, LetsAFewRanksToACoreShareTheirNode) {
  const Plan plan = teams_on_two_hosts(4);
  EXPECT_EQ(first_pool(plan), processors_by("numa").front());
  EXPECT_EQ(Binding(plan, 1).processors_for(SlotId{0}, 1).size(), 1);
}

TEST(Binding, KeepsAllOtherRanksOnTheirShares) {
  EXPECT_TRUE(first_pool(teams_on_two_hosts(1)).empty());
  EXPECT_TRUE(first_pool(teams_on_two_hosts(8)).empty());
  Plan plan = teams_on_two_hosts(4);
  plan.bind_to = "core";
  EXPECT_TRUE(first_pool(plan).empty());
  plan = teams_on_two_hosts(4);
  plan.teams.size = 0;
  EXPECT_TRUE(first_pool(plan).empty());
}

}  // namespace
}  // namespace tidelock::launch
