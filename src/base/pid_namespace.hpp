// Two processes mean the same by a pid only if they are in one PID namespace.
#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace tidelock {

// This process's, or 0 if that is not known.
inline std::uint64_t pid_namespace() {
  struct stat file {};
  return stat("/proc/self/ns/pid", &file) == 0 ? file.st_ino : 0;
}

}  // namespace tidelock
