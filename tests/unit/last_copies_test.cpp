// Which machine may be expelled for a silence or a stuck link.
#include "protocol/cluster/last_copies.hpp"

#include <gtest/gtest.h>

#include "protocol/cluster/stalls.hpp"

namespace tidelock::protocol::cluster {
namespace {

MachineSet set_of(std::initializer_list<MachineId> machines) {
  MachineSet found(6);
  for (const MachineId machine : machines) found.set(machine);
  return found;
}

TEST(LastCopies, AMachineIsNeededOnlyWhileItsOwnTwinIsMissing) {
  StakeCount count(set_of({1, 2, 4}), set_of({1, 2, 4}));
  count.add(std::vector<MachineId>{1, 4});
  count.add(std::vector<MachineId>{2, 4, 5});
  count.add(std::vector<MachineId>{0, 3});
  LastCopies last;
  last.note(0, count.stakes(), 10s);
  for (const MachineId twin : {1, 4}) EXPECT_TRUE(last.may_be_on(twin, set_of({0, 3, 5}), 10s));
  EXPECT_FALSE(last.may_be_on(2, set_of({0, 5}), 10s));
  EXPECT_TRUE(last.may_be_on(2, set_of({0, 3}), 10s));
}

TEST(LastCopies, OneThatWasNeededStaysSoUntilItsReturnCanHaveBeenHeard) {
  LastCopies last;
  last.note(0, {set_of({1}), set_of({}), set_of({})}, 10s);
  last.note(0, {set_of({}), set_of({4}), set_of({1})}, 10100ms);
  EXPECT_TRUE(last.may_be_on(1, set_of({0, 2, 3, 5}), 12s));
  EXPECT_FALSE(last.may_be_on(1, set_of({0, 2, 3, 5}), 14s));
}

TEST(Culprits, AHostThatJoinsAgainKeepsTheComplaintsAboutIt) {
  for (const bool is_same_host : {true, false}) {
    const Job job{.machines = {{"a"}, {"b"}, {"c"}, {"d"}, {"e"}, {is_same_host ? "e" : "f"}}};
    const Directory directory(job);
    const Detector detector(6, 0, 0s);
    Stalls stalls(directory, 0, detector);
    for (const std::uint64_t other : {4, 5})
      stalls.apply({NewsItem::Kind::kStall, 1, other << 32 | 1}, 10s);
    EXPECT_EQ(stalls.culprits(set_of({4}), 10s, 20s), set_of({is_same_host ? 5U : 1U}));
  }
}

}  // namespace
}  // namespace tidelock::protocol::cluster
