#include "mpi/file/own_locks.hpp"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace tidelock::mpi::file {
namespace {

// As in "lock: 1: POSIX ADVISORY WRITE 2001 08:01:77 4096 EOF".
bool is_write_lock_on(const std::string& line, ByteSpan bytes) {
  std::string key, kind, type, skipped;  // NOLINT(readability-isolate-declaration)
  std::int64_t first = 0;
  std::int64_t last = 0;
  std::istringstream words(line);
  words >> key >> skipped >> kind >> skipped >> type >> skipped >> skipped >> first;
  if (key != "lock:" || kind != "POSIX" || type != "WRITE") return false;
  return first <= bytes.begin &&
         (line.ends_with("EOF") || (words >> last && last >= bytes.end - 1));
}

}  // namespace

// The kernel lists each lock with the descriptor that took it, also for a network file system.
bool has_own_write_lock(int fd, ByteSpan bytes) {
  struct stat file {};
  if (fstat(fd, &file) != 0) return false;
  std::error_code error;
  for (std::filesystem::directory_iterator each("/proc/thread-self/fdinfo", error), end;
       each != end; each.increment(error)) {
    std::ifstream info(each->path());
    for (std::string line; std::getline(info, line);) {
      struct stat other {};
      if (is_write_lock_on(line, bytes) && fstat(std::stoi(each->path().filename()), &other) == 0 &&
          other.st_dev == file.st_dev && other.st_ino == file.st_ino) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace tidelock::mpi::file
