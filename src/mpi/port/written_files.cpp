#include "mpi/port/written_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

namespace tidelock::mpi::port {

std::vector<WrittenFile> written_files() {
  std::vector<WrittenFile> files;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored)) {
    const int descriptor = std::stoi(entry.path().filename());
    struct stat status {};
    if (fstat(descriptor, &status) == 0 && (S_ISREG(status.st_mode) || S_ISFIFO(status.st_mode)) &&
        (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY)
      files.push_back({descriptor, status.st_ino, S_ISFIFO(status.st_mode)});
  }
  return files;
}

}  // namespace tidelock::mpi::port
