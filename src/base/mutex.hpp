// A mutex for the engine's threads. They hold it for microseconds, so it polls before it sleeps.
// A busy thread takes it again and again, so one that has waited long goes first.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>

namespace tidelock {

inline void relax_core() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

class Mutex {
 public:
  void lock() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (!overdue_.load(std::memory_order_relaxed) && mutex_.try_lock()) return;
      for (int i = 0; i < kPausesPerTry; ++i) relax_core();
    }
    const std::lock_guard first_in_line(line_);
    if (mutex_.try_lock_until(std::chrono::system_clock::now() + kOverdueAfter)) return;
    overdue_.store(true, std::memory_order_relaxed);
    mutex_.lock();
    overdue_.store(false, std::memory_order_relaxed);
  }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr int kTries = 400;
  static constexpr int kPausesPerTry = 4;
  static constexpr std::chrono::milliseconds kOverdueAfter{1};

  std::timed_mutex mutex_;
  std::atomic<bool> overdue_ = false;
  std::mutex line_;
};

}  // namespace tidelock
