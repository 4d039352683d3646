// When a machine may be sure that it has not been expelled.
#include "protocol/standing.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol {
namespace {

Standing first_of(std::size_t machines) {
  Job job;
  job.machines.resize(machines);
  job.expel_after = 5s;
  return {Directory(job), 0};
}

using enum Standing::Way;
using Requests = std::vector<Standing::Request>;

TEST(Standing, HalfOfTheMembersSettleNothing) {
  Standing standing = first_of(6);
  standing.vouched(1, 2, kDatagram);
  standing.vouched(2, 2, kDatagram);
  standing.vouched(3, 1, kDatagram);
  EXPECT_EQ(standing.settled(), 1);
  EXPECT_EQ(standing.ask(2, 0s), (Requests{{3, kDatagram}, {4, kDatagram}, {5, kDatagram}}));
  standing.machine_changed(4, MachineState::kUnreachable);
  EXPECT_EQ(standing.settled(), 1);
  standing.machine_changed(4, MachineState::kExpelled);
  EXPECT_EQ(standing.settled(), 2);
  EXPECT_TRUE(standing.ask(2, 1s).empty());
}

TEST(Standing, ALargeJobIsAskedAFewAtATimeUntilAMajorityHasAnswered) {
  Standing standing = first_of(1000);
  Requests open = standing.ask(1, 0s);
  EXPECT_EQ(open.size(), Standing::kMostAwaited);
  EXPECT_TRUE(standing.ask(1, 1s).empty());
  std::size_t answers = 0;
  for (; standing.settled() == 0 && answers < open.size(); ++answers) {
    standing.vouched(open[answers].to, 1, kDatagram);
    std::ranges::copy(standing.ask(1, 1s), std::back_inserter(open));
    EXPECT_LE(open.size() - answers - 1, Standing::kMostAwaited);
  }
  EXPECT_EQ(answers, 500);
  EXPECT_EQ(standing.settled(), 1);
  EXPECT_EQ(standing.ask(2, 2s).front(), open.front());
}

TEST(Standing, MachinesThatDoNotAnswerKeepNoOthersFromBeingAsked) {
  Standing standing = first_of(1000);
  for (Time now = 0s; now < 20s; now += 20ms) {
    for (const auto& [to, way] : standing.ask(1, now)) {
      if (to >= 500) standing.vouched(to, 1, way);
    }
  }
  EXPECT_EQ(standing.settled(), 1);
}

TEST(Standing, AStreamIsUsedOnlyWhereAQuestionHasWaitedForDatagrams) {
  Standing standing = first_of(4);
  standing.ask(1, 0s);
  standing.vouched(1, 1, kDatagram);
  standing.vouched(2, 1, kDatagram);
  EXPECT_EQ(standing.ask(2, 10s), (Requests{{1, kDatagram}, {2, kDatagram}, {3, kDatagram}}));
  standing.vouched(1, 2, kDatagram);
  EXPECT_EQ(standing.ask(2, 11s),
            (Requests{{2, kDatagram}, {2, kStream}, {3, kDatagram}, {3, kStream}}));
  standing.vouched(2, 2, kStream);
  EXPECT_EQ(standing.ask(3, 12s),
            (Requests{{1, kDatagram}, {2, kDatagram}, {2, kStream}, {3, kDatagram}}));
}

}  // namespace
}  // namespace tidelock::protocol
