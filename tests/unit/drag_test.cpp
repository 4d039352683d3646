// What a save costs a group's steps.
#include "mpi/state/drag.hpp"

#include <gtest/gtest.h>

namespace tidelock::mpi::state {
namespace {

TEST(Drag, IsWhatTheStepsBesideASaveTookBeyondThoseBeforeIt) {
  Drag drag;
  for (const Time each : {300ms, 100ms}) {
    EXPECT_FALSE(drag.note(2 * each, 2, false));
    EXPECT_FALSE(drag.note(4 * each, 4, false));
    EXPECT_FALSE(drag.note(3 * each + 2s, 3, true));
    EXPECT_EQ(drag.note(each + 1s, 1, false), 3s);
  }
  EXPECT_FALSE(drag.note(5s, 1, true));
  EXPECT_FALSE(drag.note(5s, 1, false));  // it has nothing to compare with
}

}  // namespace
}  // namespace tidelock::mpi::state
