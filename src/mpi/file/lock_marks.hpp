// Extended attributes of a file that say in which folders a hidden file is locked in its place.
// They belong to the file itself, so they are found through any link to it, and after a move.
#pragma once

#include <string>
#include <vector>

namespace tidelock::mpi::file {

struct LockMark {
  bool operator==(const LockMark&) const = default;

  std::string folder;
  std::string stamp;  // differs each time that the folder's mark is set
};

// A folder has one mark, which only the holder of its hidden file may set or remove.
bool set_lock_mark(int fd, const std::string& folder);
void remove_lock_mark(int fd, const std::string& folder);
// Those that this job's ranks have set. No other job shares a window's lock with them.
std::vector<LockMark> lock_marks(int fd, const std::string& path);

}  // namespace tidelock::mpi::file
