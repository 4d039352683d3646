// Which of a process's addresses lie in mapped files, where a touch may wait for a disk, and which
// in memory that it shares.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/fd.hpp"
#include "engine/local/exposures.hpp"

namespace tidelock::engine {

// Whether any of the addresses is mapped, but not for writing. Reads /proc.
bool is_write_protected(pid_t thread, const Stretch& addresses);

struct OpenMappings {
  Fd maps;  // closed if the thread has ended, or before Linux 6.11
  ino_t ipc_namespace = 0;
};

OpenMappings open_mappings(const std::string& folder);

class FilePages {
 public:
  using Span = std::pair<std::uint64_t, std::uint64_t>;  // start and end

  struct Shared {
    Stretch addresses;
    FilePlace place;  // of the first
  };

  // Finds at least the mappings that meet these addresses, in a thread's folder in /proc. Returns
  // whether it could, which it cannot once that has ended.
  bool survey(const std::string& folder, const Stretch& addresses = Stretch::everything());
  // The shared, writable mappings that meet the stretches of `next`, which gives the first that
  // ends after an address. It asks about no others.
  static std::vector<Shared> ask_for_shared(const OpenMappings& process,
                                            const std::function<Stretch(std::int64_t)>& next);
  // Takes over what that one found on disks.
  void copy_files_of(const FilePages& other) { parts_ = other.parts_; }
  // The shared mappings that meet these addresses, each cut down to them.
  std::vector<Shared> shared_among(const Stretch& addresses) const;

  // For these three, files in memory do not count.
  bool meet(std::uint64_t start, std::uint64_t end) const {
    const auto next = parts_.upper_bound(start);
    return next != parts_.end() && next->second.start < end;
  }
  // The least stretch that holds all those of the addresses that lie in files.
  Stretch among(const Stretch& addresses) const;
  // Whether these whole pages can be used now with no disk. It forgets those of which the process
  // has its own copy, as a program soon has of its initialized data.
  bool are_ready(pid_t thread, std::span<const Span> spans, bool writes);

 private:
  struct Part {
    std::uint64_t start;
    bool is_shared;
  };
  using Parts = std::map<std::uint64_t, Part>;  // of mappings, by their ends

  bool ask_about(const OpenMappings& process, const Stretch& addresses);
  void note(Shared mapping, bool is_shared, std::string_view path, const OpenMappings& process);
  void forget(Parts::iterator part, std::uint64_t page);

  Parts parts_;
  std::map<std::int64_t, Shared> shared_;  // by their ends
};

}  // namespace tidelock::engine
