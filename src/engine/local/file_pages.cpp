#include "engine/local/file_pages.hpp"

#include <fstream>
#include <sstream>

#include "base/format.hpp"

namespace tidelock::engine {
namespace {

// A smaller private mapping is taken for a program's data, which is soon all in memory.
constexpr std::uint64_t kLeastPrivateBytes = 16 << 20;

// By name, since asking a file system that hangs would hang too.
bool is_on_disk(std::string_view path) {
  return path.starts_with('/') && !path.starts_with("/dev/") && !path.starts_with("/memfd:") &&
         !path.starts_with("/SYSV") && !path.starts_with("/anon_hugepage");
}

}  // namespace

void FilePages::survey(pid_t thread) {
  starts_.clear();
  std::ifstream maps(formatted("/proc/{}/maps", thread));
  for (std::string line; std::getline(maps, line);) {
    const std::size_t path = line.find('/');
    if (path == std::string::npos || !is_on_disk(std::string_view(line).substr(path))) continue;
    std::uint64_t start = 0;
    std::uint64_t end = 0;
    char dash = 0;
    std::string mode;
    std::istringstream(line) >> std::hex >> start >> dash >> end >> mode;
    if (mode.ends_with('s') || end - start >= kLeastPrivateBytes) starts_.emplace(end, start);
  }
}

}  // namespace tidelock::engine
