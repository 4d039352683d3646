// One machine's record of the names, of every kind, whose last state it holds or has lost, and the
// checkpoint folder is not known to have. The job's end, its status and its last words all go by
// it. Any thread may call it, also after the engine has stopped.
#pragma once

#include <map>
#include <mutex>

#include "protocol/observation.hpp"

namespace tidelock::protocol::checkpoint {

class Unwritten {
 public:
  struct Entry {
    std::string name;
    bool is_mirror = false;     // a mirrored window or queue
    std::int64_t step = 0;      // of a checkpoint
    bool is_lost = false;       // nobody can write it any more, so nobody waits for that
    bool is_told_here = false;  // several machines have the entry, and this one speaks for them

    bool operator==(const Entry&) const = default;
  };

  // Whoever keeps a name has at most one entry.
  void note(const void* keeper, Entry entry);
  void clear(const void* keeper);

  std::vector<Entry> list() const;
  bool has_awaited() const;
  bool has_lost() const;
  // They name what this machine speaks for.
  std::vector<CheckpointEvent> events() const;

 private:
  mutable std::mutex mutex_;
  std::map<const void*, Entry> entries_;
};

}  // namespace tidelock::protocol::checkpoint
