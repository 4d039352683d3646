// Which of a process's addresses lie in mapped files, where a touch may wait for a disk.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

namespace tidelock::engine {

class FilePages {
 public:
  // Reads /proc. A program's initialized data and files in memory do not count.
  void survey(pid_t thread);
  bool meet(std::uint64_t start, std::uint64_t end) const {
    const auto next = starts_.upper_bound(start);
    return next != starts_.end() && next->second < end;
  }

 private:
  std::map<std::uint64_t, std::uint64_t> starts_;  // of mappings, by their ends
};

}  // namespace tidelock::engine
