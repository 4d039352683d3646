#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "harness/check.h"

// How much memory the machine's arena takes.
inline long arena_mib() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    struct stat file {};
    if (read_symlink(entry).string().starts_with("/memfd:tidelock") &&
        stat(entry.path().c_str(), &file) == 0 && file.st_size > 1 << 30) {
      return file.st_blocks / 2048;
    }
  }
  CHECK(false);
}
