// A signal that strikes this process at whatever instruction it has reached by then.
#pragma once

#include <signal.h>
#include <time.h>

#include "harness/check.h"

namespace test {

inline void signal_after(int number, long nanoseconds) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = number;
  timer_t timer{};
  const itimerspec when{{}, {nanoseconds / 1000000000, 1 + nanoseconds % 999999999}};
  CHECK_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
  CHECK_EQ(timer_settime(timer, 0, &when, nullptr), 0);
}

}  // namespace test
