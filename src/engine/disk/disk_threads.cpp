#include "engine/disk/disk_threads.hpp"

#include <pthread.h>

#include <thread>

#include "engine/local/copy_memory.hpp"

namespace tidelock::engine {

DiskThreads::DiskThreads(protocol::disk::Files& folder, std::uint32_t job_number, MachineId self,
                         std::size_t slots)
    : Disk(folder, job_number, self) {
  constexpr std::size_t kMostReaders = 8;
  // One more writes packs, and one the catalog.
  for (std::size_t i = 0; i < std::min(slots, kMostReaders) + 2; ++i) {
    std::thread([this] { serve(); }).detach();
  }
}

protocol::checkpoint::Block DiskThreads::allocate(std::size_t bytes) {
  return allocate_for_copies(bytes);
}

void DiskThreads::start(std::function<void()> task, Time delay) {
  const std::lock_guard lock(mutex_);
  tasks_.emplace_back(std::move(task), delay);
  waiting_.notify_one();
}

void DiskThreads::serve() {
  pthread_setname_np(pthread_self(), "tidelock-disk");
  for (;;) {
    std::unique_lock lock(mutex_);
    waiting_.wait(lock, [this] { return !tasks_.empty(); });
    const auto [task, delay] = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::this_thread::sleep_for(delay);
    task();
  }
}

}  // namespace tidelock::engine
