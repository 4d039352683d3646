// The regular files and pipes that this process has open for writing.
#pragma once

#include <sys/types.h>

#include <vector>

namespace tidelock::mpi::port {

struct WrittenFile {
  int descriptor = 0;
  ino_t inode = 0;
  bool is_pipe = false;

  bool operator==(const WrittenFile&) const = default;
};

std::vector<WrittenFile> written_files();

}  // namespace tidelock::mpi::port
