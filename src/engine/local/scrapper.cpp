#include "engine/local/scrapper.hpp"

#include <fcntl.h>

#include <csignal>

namespace tidelock::engine {

// The thread inherits a full signal mask, so that it takes no signal that the loop expects.
Scrapper::Scrapper(int file) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::thread(&Scrapper::run, this, file);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

Scrapper::~Scrapper() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

std::uint64_t Scrapper::scrap(std::uint64_t offset, std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  parts_.emplace_back(offset, bytes);
  changed_.notify_one();
  return ++asked_;
}

void Scrapper::run(int file) {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return ending_ || !parts_.empty(); });
    if (ending_) return;
    const auto [offset, bytes] = parts_.front();
    parts_.pop_front();
    lock.unlock();
    fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes);
    ++done_;
    lock.lock();
  }
}

}  // namespace tidelock::engine
