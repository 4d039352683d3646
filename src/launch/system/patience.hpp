// Work on a file system that may hang.
#pragma once

#include <future>
#include <thread>

#include "base/clock.hpp"

namespace tidelock::launch {

// Gives false if `work` throws, takes longer, or gets no thread. It may outlive the caller.
inline bool is_true_within(Time patience, std::function<bool()> work) try {
  std::packaged_task<bool()> task(std::move(work));
  std::future<bool> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result.wait_for(patience) == std::future_status::ready && result.get();
} catch (const std::exception&) {
  return false;
}

}  // namespace tidelock::launch
