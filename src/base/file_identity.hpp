// Lets a rank check that the descriptors of its job are still what the launcher gave it, since a
// wrapper script may have opened a file of its own under the same number.
#pragma once

#include <sys/stat.h>

#include "base/format.hpp"

namespace tidelock {

inline std::string file_identity(const struct stat& about) {
  return formatted("{}:{}", about.st_dev, about.st_ino);
}

inline std::string file_identity(int fd) {
  struct stat about {};
  return fstat(fd, &about) == 0 ? file_identity(about) : "";
}

// The variable in which the launcher notes a descriptor's identity.
inline std::string identity_variable(int fd) { return formatted("TIDELOCK_FILE_{}", fd); }

// Holds the abstract name of a Unix socket, which sends the descriptors again to a rank that calls.
inline constexpr const char* kDescriptorServerVariable = "TIDELOCK_DESCRIPTOR_SERVER";

}  // namespace tidelock
