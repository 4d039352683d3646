// The pace of the surveys of a rank's mappings.
#include "engine/local/surveyor.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

// Until the next survey, the engine takes a newly attached file for memory and waits for its disk.
TEST(Surveyor, RestsOnlyBrieflyAfterManySurveysThatCouldNotWait) {
  Surveyor surveyor;
  for (const Time end = read_clock() + 200ms; read_clock() < end;)
    ASSERT_TRUE(surveyor.survey("/proc/self"));
  std::this_thread::sleep_for(150ms);
  EXPECT_TRUE(surveyor.has_time());
}

}  // namespace
}  // namespace tidelock::engine
