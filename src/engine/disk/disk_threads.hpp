// The threads that read and write a checkpoint folder. They are all started beforehand, and are
// never joined, since a file system can hold them for good. So this is never destroyed either.
#pragma once

#include <condition_variable>
#include <deque>

#include "base/clock.hpp"
#include "protocol/checkpoint/disk.hpp"

namespace tidelock::engine {

class DiskThreads final : public protocol::checkpoint::Disk {
 public:
  // Throws std::system_error if there are no threads to be had.
  DiskThreads(protocol::disk::Files& folder, std::uint32_t job_number, MachineId self,
              std::size_t slots);
  ~DiskThreads() = delete;

  protocol::checkpoint::Block allocate(std::size_t bytes) override;
  void start(std::function<void()> task, Time delay) override;

 private:
  Time now() const override { return read_clock(); }
  [[noreturn]] void serve();

  std::mutex mutex_;
  std::condition_variable waiting_;
  std::deque<std::pair<std::function<void()>, Time>> tasks_;
};

}  // namespace tidelock::engine
