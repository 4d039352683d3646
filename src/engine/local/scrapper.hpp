// Frees parts of a file on a thread of its own. A gigabyte takes a tenth of a second, which is too
// long for the engine's loop, and a machine that is out of memory needs it back at once.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

namespace tidelock::engine {

class Scrapper {
 public:
  explicit Scrapper(int file);
  ~Scrapper();

  void scrap(std::uint64_t offset, std::uint64_t bytes);

 private:
  void run(int file);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<std::pair<off_t, off_t>> parts_;  // offset and length
  bool ending_ = false;
  std::thread thread_;
};

}  // namespace tidelock::engine
