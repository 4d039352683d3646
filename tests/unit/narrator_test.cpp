// Which events share a line.
#include "launch/watch/narrator.hpp"

#include <gtest/gtest.h>

namespace tidelock::launch {
namespace {

Json record(const char* event, const char* host) {
  return {{"event", event}, {"host", host}, {"seen_by", "a"}, {"time", 0.0}};
}

TEST(Narrator, TheLastLineAboutAMachineGivesItsLastState) {
  Strings lines = narrate({record("machine_undrained", "a"), record("machine_draining", "b"),
                           record("machine_undrained", "c"), record("machine_undrained", "b")});
  for (std::string& line : lines) line.erase(0, line.find(' ') + 1);
  EXPECT_EQ(lines, (Strings{"machines a, c are no longer draining", "machine b is draining",
                            "machine b is no longer draining"}));
}

}  // namespace
}  // namespace tidelock::launch
