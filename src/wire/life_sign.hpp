// How an engine learns of a rank's death no later than any program can. The kernel marks a robust
// mutex when its thread ends, which is before the process's files close or its parent is told.
#pragma once

#include <linux/futex.h>
#include <pthread.h>

#include <atomic>
#include <cerrno>

namespace tidelock::wire {

class LifeSign {
 public:
  // For the thread that connects the rank to its engine.
  void show() {
    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    if (pthread_mutex_init(&mutex_, &kind) == 0) pthread_mutex_lock(&mutex_);
    pthread_mutexattr_destroy(&kind);
  }
  // For any thread of the rank. It takes over from one that has ended, since the engine must
  // otherwise ask the kernel at every look.
  void renew() {
    if (has_gone() && pthread_mutex_trylock(&mutex_) == EOWNERDEAD)
      pthread_mutex_consistent(&mutex_);
  }
  // The rank has finalized, so its end is no death.
  void withdraw() { is_withdrawn_ = true; }

  // The thread that held it has ended, though others may live on.
  bool has_gone() const { return (word() & FUTEX_OWNER_DIED) != 0 && !is_withdrawn_; }
  // An exec marks it too, unless the holder itself calls that and is not the first thread.
  bool may_hide_exec_of(pid_t process) const {
    return (word() & FUTEX_TID_MASK) != process && !is_withdrawn_;
  }

 private:
  int word() const { return __atomic_load_n(&mutex_.__data.__lock, __ATOMIC_SEQ_CST); }

  pthread_mutex_t mutex_;
  std::atomic<bool> is_withdrawn_;
};

}  // namespace tidelock::wire
