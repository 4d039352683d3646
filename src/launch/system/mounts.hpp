// What the kernel's table of mounts says about a file system.
#pragma once

#include <string>

namespace tidelock::launch {

// The line of /proc/self/mountinfo for the mount that has this open file. Empty if none is found.
std::string mount_of(int fd);
// Whether fcntl locks on such a mount are sure to be those that every other such mount sees.
bool shares_locks(const std::string& mount);

}  // namespace tidelock::launch
