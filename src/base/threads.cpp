#include "base/threads.hpp"

#include <dirent.h>

#include <cstdlib>
#include <memory>

#include "base/format.hpp"

namespace tidelock {

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(
      opendir(formatted("/proc/{}/task", process).c_str()), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr) {
    const auto thread = static_cast<pid_t>(std::strtol(entry->d_name, nullptr, 10));
    if (thread != 0) threads.push_back(thread);
  }
  return threads;
}

}  // namespace tidelock
