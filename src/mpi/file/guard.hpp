// Keeps the guards of other ranks and threads off some bytes of a file.
#pragma once

#include "mpi/comm/comm.hpp"
#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// An NFS client shares its writes, and sees others', only at a lock, and may write whole pages
// without one; so there it always locks. The kernel's locks cannot be taken from a rank that has
// stopped, so its waiters throw MPIX_ERR_UNREACHABLE. It must not wait while input is handled.
class Guard {
 public:
  // A fenced write is one that a window's lock may guard. Later holders must be able to wait for
  // it, so it throws MPI_ERR_FILE_IN_USE if a program keeps a lock that runs to the file's end.
  enum class Use : std::uint8_t { kRead, kWrite, kFencedWrite };
  // In rising order. kIfPossible, the least for a fenced write, does without on a file system that
  // has no locks, and leaves out bytes that a program has locked. kAlways leaves out only those
  // that this process has, to write, and throws MPI_ERR_FILE_IN_USE if a program keeps any others.
  enum class Need : std::uint8_t { kNone, kIfPossible, kAlways };
  enum class Outcome : std::uint8_t {
    kLocked,
    kLockedAround,
    kBusy,
    kBehindProgram,
    kBehindEndlessLock
  };
  struct Attempt {
    bool operator==(const Attempt&) const = default;
    bool has_lock() const { return outcome <= Outcome::kLockedAround; }

    Outcome outcome = Outcome::kBusy;
    // Of the program's lock, to tell one that is kept from a row of short ones.
    pid_t process = 0;
    std::int64_t start = 0;
    std::int64_t length = 0;
  };

  Guard(Storage& storage, ByteSpan bytes, Use use, Need need);
  ~Guard();
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;

  // For a collective routine, which must not wait, and may go on in another call or thread.
  Guard(Storage& storage, ByteSpan bytes, Use use, Need need, std::defer_lock_t later);
  // Any other guard on the same Storage takes a parked lock away. Many tries throw as a wait would.
  bool try_and_park();
  // Returns whether it still had the parked lock, which it then keeps.
  bool resume();
  void release();

 private:
  bool step(bool may_block);
  Attempt try_lock();
  void count_wait(Time length);
  void note_obstacle(Attempt attempt);
  void drop_claim();

  Storage& storage_;
  ByteSpan bytes_;
  int type_;
  bool is_fenced_;
  Need need_;
  std::unique_lock<std::mutex> among_threads_;
  bool is_parked_ = false;

  Time waited_{};
  Time unused_{};  // of that, for a claim on bytes that were free
  bool yields_in_vain_ = false;
  bool has_claim_ = false;
  Attempt last_;
  Time same_since_{};
  std::optional<Time> tried_at_;
};

// Waits, as a guard would, for one that writes any of the bytes, and keeps no later one waiting.
void await_writers(Storage& storage, ByteSpan bytes);
// The file's, unless a window's lock with a handler bounds it.
Patience patience_at(const Storage& storage);
// Whether a wait with that patience gives up the rank.
bool is_stopped(Rank rank, Patience patience);
// Whether anything else, such as the program, has a lock on the file.
bool is_locked(const Storage& storage);

// A lock on a byte beyond any data, by which other ranks can tell that they opened the same file,
// and that its locks hold between them.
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
