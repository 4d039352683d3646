// Which bytes of shared memory the windows of this machine expose. A rank's server sees the writes
// through that rank's windows and compares them by address. This finds what it cannot: the same
// bytes at another rank, or at another address. Any thread may call it.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <tuple>

#include "base/ids.hpp"
#include "base/mutex.hpp"
#include "data/run.hpp"
#include "engine/local/arena.hpp"

namespace tidelock::engine {

// A byte of a file, which may be one in memory.
struct FilePlace {
  dev_t device = 0;
  ino_t inode = 0;
  std::int64_t offset = 0;
  // Of a System V segment, whose id stands for its inode and is unique only there.
  ino_t ipc_namespace = 0;

  FilePlace operator+(std::int64_t bytes) const {
    return {device, inode, offset + bytes, ipc_namespace};
  }
  auto file() const { return std::tuple(ipc_namespace, device, inode); }
  bool operator==(const FilePlace&) const = default;
  auto operator<=>(const FilePlace& other) const {
    return std::pair(file(), offset) <=> std::pair(other.file(), other.offset);
  }
};

class Exposures {
 public:
  class Window;

  explicit Exposures(const Arena& arena);

  FilePlace in_arena(std::uint64_t offset) const {
    return arena_ + static_cast<std::int64_t>(offset);
  }

 private:
  struct Part {
    Window* window;
    Stretch addresses;
  };
  using Parts = std::multimap<FilePlace, Part>;  // by their first bytes

  Parts& parts_like(const Stretch& addresses);

  FilePlace arena_;
  FilePlace shared_heap_;  // each byte below is one rank's own

  Mutex mutex_;
  // By a bound on their lengths, so that a long one does not widen the search among short ones.
  std::map<std::int64_t, Parts> parts_;
};

// One thread at a time may change it.
class Exposures::Window {
 public:
  Window(Exposures& all, Rank rank) : all_(all), rank_(rank) {}
  ~Window() {
    remove(Stretch::everything());
    forget_remembered();
  }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  // The rank has these addresses mapped from `place` on. That replaces what began there.
  void add(const Stretch& addresses, const FilePlace& place);
  // Bytes that are remembered still meet those that are added, to this window or another.
  void remove(const Stretch& addresses, bool remember = false);
  void forget_remembered();
  // Whether each part at these addresses meets remembered bytes, and only its own.
  bool are_remembered(const Stretch& addresses) const;
  bool has_some_of(const Stretch& addresses) const {
    const auto first = mine_.lower_bound(addresses.begin);
    return first != mine_.end() && first->first < addresses.end;
  }

  bool is_in_arena(const FilePlace& place) const { return place.file() == all_.arena_.file(); }

  // This stays true, since what was written through the other window outlasts it.
  bool has_met_another() const { return has_met_another_; }
  bool may_meet_another() const { return !mine_.empty() || has_met_another_; }

 private:
  void erase(Parts::iterator part);

  Exposures& all_;
  const Rank rank_;
  std::map<std::int64_t, Parts::iterator> mine_;  // by address
  // By their first and last addresses, and their places.
  std::map<std::tuple<std::int64_t, std::int64_t, FilePlace>, Parts::iterator> remembered_;
  std::atomic<bool> has_met_another_ = false;
};

}  // namespace tidelock::engine
