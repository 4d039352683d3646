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

// A thread that polls may wait, through others, for a process that needs this very core.
class CoreLender {
 public:
  // Lets a moment pass, and gives the core to such a process if the calling thread knows of one.
  static void lend_own() {
    relax_core();
    if (own != nullptr) own->lend();
  }

  [[gnu::tls_model("initial-exec")]] static inline thread_local CoreLender* own = nullptr;

 protected:
  ~CoreLender() = default;

 private:
  virtual void lend() = 0;
};

class Mutex {
 public:
  void lock() {
    for (int tries = 0; tries < kTries; ++tries) {
      if (!overdue_.load(std::memory_order_relaxed) && mutex_.try_lock()) return;
      for (int i = 0; i < kPausesPerTry; ++i) relax_core();
      CoreLender::lend_own();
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
  static constexpr int kPausesPerTry = 3;
  static constexpr std::chrono::milliseconds kOverdueAfter{1};

  std::timed_mutex mutex_;
  std::atomic<bool> overdue_ = false;
  std::mutex line_;
};

}  // namespace tidelock
