// Keeps the guards of other ranks and threads off some bytes of a file.
#pragma once

#include <optional>

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// An NFS client shares its writes, and sees others', only at a lock, and may write whole pages
// without one; so there it always locks. The kernel's locks cannot be taken from a rank that has
// stopped, so its waiters throw MPIX_ERR_UNREACHABLE. It must not be made while input is handled.
class Guard {
 public:
  enum class Use : std::uint8_t { kRead, kWrite };
  // In rising order. kIfPossible does without on a file system that has no locks, and where the
  // program has a lock of its own.
  enum class Need : std::uint8_t { kNone, kIfPossible, kAlways };

  Guard(Storage& storage, ByteSpan bytes, Use use, Need need);
  ~Guard();
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;

 private:
  void wait_for_lock(ByteSpan bytes, int type, Need need);
  bool try_lock(ByteSpan bytes, int type);
  std::optional<Rank> stopped_holder(Patience patience) const;
  void refuse_stopped_holder() const;

  Storage& storage_;
  std::unique_lock<std::mutex> among_threads_;
};

// Waits, as a guard would, for one that writes any of the bytes, and keeps no later one waiting.
void await_writers(Storage& storage, ByteSpan bytes);
// Whether anything else, such as the program, has a lock on the file.
bool is_locked(const Storage& storage);

// A lock on a byte beyond any data, by which other ranks can tell that they opened the same file.
class Beacon {
 public:
  Beacon(const Storage& storage, std::uint64_t token);
  ~Beacon();
  Beacon(const Beacon&) = delete;
  Beacon& operator=(const Beacon&) = delete;

  bool lit() const { return lit_; }
  static bool shows_in(const Storage& storage, std::uint64_t token);

 private:
  int fd_;
  ByteSpan byte_;
  bool lit_;
};

}  // namespace tidelock::mpi::file
