// Sleeping on a word in memory that several processes share.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <ctime>

#include "base/ids.hpp"

namespace tidelock {

// Returns at once unless the word is `expected`. `limit` is below one second.
inline void futex_wait(std::atomic<std::uint32_t>& word, std::uint32_t expected, Time limit) {
  const timespec timeout{.tv_sec = 0, .tv_nsec = limit.count()};
  syscall(SYS_futex, &word, FUTEX_WAIT, expected, &timeout, nullptr, 0);
}

inline void futex_wake_all(std::atomic<std::uint32_t>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace tidelock
