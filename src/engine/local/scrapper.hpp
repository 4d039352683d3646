// Frees parts of a file on a thread of its own. A gigabyte takes a tenth of a second, which is too
// long for the engine's loop, and a machine that is out of memory needs it back at once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <thread>

namespace tidelock::engine {

class Scrapper {
 public:
  explicit Scrapper(int file);
  ~Scrapper();

  // Returns a number for is_done().
  std::uint64_t scrap(std::uint64_t offset, std::uint64_t bytes);
  bool is_done(std::uint64_t number) const { return done_ >= number; }

 private:
  void run(int file);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<off_t, off_t>> parts_;  // offset and length
  std::uint64_t asked_ = 0;
  std::atomic<std::uint64_t> done_ = 0;
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace tidelock::engine
