// What a machine takes for other work, where machines of the job share a host.
#include <gtest/gtest.h>

#include "protocol/health/cores.hpp"

namespace tidelock::protocol::health {
namespace {

// This machine uses a fifth of its one core, which is always busy.
Thousandths other_work_beside(const Vitals& neighbour, bool knows_all) {
  Vitals own;
  describe_cores({.kernel = 1, .cores = 1, .ranks = 4, .busy = {1}, .used = 0.2}, {neighbour},
                 knows_all, own);
  return own.other_work;
}

TEST(OtherWorkTest, CountsOnAHostOfItsOwn) {
  EXPECT_NEAR(other_work_beside({.cores = 1, .kernel = 2, .core_percent = 80}, false), 800, 1);
}

TEST(OtherWorkTest, LeavesOutWhatTheJobUsesOnTheSameCore) {
  EXPECT_NEAR(other_work_beside({.cores = 1, .kernel = 1, .core_percent = 50}, true), 300, 1);
  EXPECT_NEAR(other_work_beside({.cores = 2, .kernel = 1, .core_percent = 50}, true), 800, 1);
}

TEST(OtherWorkTest, IsNotBlamedWhereUnheardMachinesMayShareTheCore) {
  EXPECT_EQ(other_work_beside({.cores = 2, .kernel = 1}, false), 0);
}

}  // namespace
}  // namespace tidelock::protocol::health
