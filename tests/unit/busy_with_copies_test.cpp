// The cost of a machine's own copies is no sign that it is slow.
#include <gtest/gtest.h>

#include "protocol/health/judge.hpp"

namespace tidelock::protocol::health {
namespace {

TEST(BusyWithCopies, NamesNoMachineForOtherWork) {
  const auto is_named = [](Thousandths other_work, bool moves_copies, std::uint32_t kbit) {
    Judge judge;
    for (int period = 0; period < 100; ++period) {
      judge.end_period({.own = {.core_percent = 30, .other_work = other_work},
                        .others = std::vector(8, Vitals{.core_percent = 70, .other_work = 150}),
                        .kbit = kbit,
                        .moves_copies = moves_copies,
                        .is_held_up = true,
                        .wants_all_cores = true,
                        .bytes_to_move = 1000});
    }
    return static_cast<bool>(judge.slowness());
  };
  for (const Thousandths other_work : {520, 800}) {
    EXPECT_FALSE(is_named(other_work, true, 400'000));
    EXPECT_TRUE(is_named(other_work, false, 400'000));
    EXPECT_TRUE(is_named(other_work, true, 1000));
  }
}

}  // namespace
}  // namespace tidelock::protocol::health
