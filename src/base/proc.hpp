// Where /proc shows a process and its threads. It may belong to an outer PID namespace, and then
// has other numbers for them than system calls take.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace tidelock {

// One that does not exist, if the process is gone.
std::string proc_folder(pid_t process);
// The reverse, for a process or thread that /proc shows in `folder`. 0 if it is gone.
pid_t id_in(const std::string& folder);

struct ThreadEntry {
  pid_t id = 0;
  std::string folder;
  bool operator==(const ThreadEntry&) const = default;
};

// Empty if the process is gone or hidden. A first thread that has ended is still listed.
std::vector<ThreadEntry> threads_of(pid_t process);

}  // namespace tidelock
