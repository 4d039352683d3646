#include "mpi/file/guard.hpp"

#include <fcntl.h>
#include <mpi-ext.h>

#include <thread>
#include <vector>

#include "base/job.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/view.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/threads.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::file {
namespace {

constexpr Time kShortestNap = 20us;
constexpr Time kLongestNap = 50ms;
constexpr Time kClaimAfter = 1ms;
// A waiter that leaves free bytes alone for this long may have stopped.
constexpr Time kLongestCourtesy = 2 * kLongestNap;

constexpr std::int64_t kFarBytes = std::int64_t{1} << 60;
constexpr std::int64_t kFirstClaim = Walk::kBeyond + kFarBytes;

struct flock lock_of(int type, ByteSpan bytes) {
  struct flock lock {};
  lock.l_type = static_cast<short>(type);
  lock.l_start = bytes.begin;
  lock.l_len = bytes.end - bytes.begin;
  return lock;
}

// A lock of the open file, and not of the process, so that closing another descriptor keeps it.
bool set_lock(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_SETLK, &lock) == 0;
}

// One of the bytes between the data and the claims.
ByteSpan far_byte(std::uint64_t number) {
  const std::int64_t offset = Walk::kBeyond + static_cast<std::int64_t>(number % kFarBytes);
  return {offset, offset + 1};
}

// The kernel does not say who has such a lock, so a holder also locks a byte that stands for it.
// Other jobs may use the file too.
ByteSpan badge_of(Rank rank) {
  static const std::uint64_t job = [] {
    const char* name = std::getenv(kJobVariable);
    return std::hash<std::string>()(name != nullptr ? name : std::to_string(getpid()));
  }();
  return far_byte(job + rank);
}

// A waiter locks a small image of its bytes, past all data, to ask newcomers to let it go first.
ByteSpan claim_on(ByteSpan bytes) {
  return {kFirstClaim + bytes.begin / 2, kFirstClaim + (bytes.end - 1) / 2 + 1};
}

// A lock that is in the way, or one of type F_UNLCK. None if the file system has no locks.
std::optional<struct flock> obstacle(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_GETLK, &lock) == 0 ? std::optional(lock) : std::nullopt;
}

bool conflicts(int fd, int type, ByteSpan bytes) {
  const auto lock = obstacle(fd, type, bytes);
  return lock && lock->l_type != F_UNLCK;
}

// The lock of a process is none of the library's, and the program may keep it for good.
bool is_programs(const struct flock& lock) { return lock.l_type != F_UNLCK && lock.l_pid != -1; }
bool is_own(const struct flock& lock) { return is_programs(lock) && lock.l_pid == getpid(); }

// A lock of the program's that runs to the end of the file covers every claim and badge.
bool is_claimed(int fd, int type, ByteSpan bytes) {
  const auto lock = obstacle(fd, type, claim_on(bytes));
  return lock && lock->l_type != F_UNLCK && !is_programs(*lock);
}

// Locks all of the bytes that `need` does not leave out. If it fails, it may have locked some.
bool set_lock_around(int fd, int type, ByteSpan bytes, Guard::Need need) {
  for (std::vector<ByteSpan> rest{bytes}; !rest.empty();) {
    const ByteSpan part = rest.back();
    rest.pop_back();
    if (part.end <= part.begin || set_lock(fd, type, part)) continue;
    if (errno != EAGAIN && errno != EACCES) return false;
    const auto lock = obstacle(fd, type, part);
    errno = EAGAIN;
    if (!lock || !is_programs(*lock)) return false;
    if (need == Guard::Need::kAlways && !(is_own(*lock) && lock->l_type == F_WRLCK)) return false;
    rest.push_back({part.begin, lock->l_start});
    if (lock->l_len != 0 && lock->l_len < part.end - lock->l_start) {
      rest.push_back({lock->l_start + lock->l_len, part.end});
    }
  }
  return true;
}

std::optional<Rank> stopped_holder(const Storage& storage, Patience patience) {
  const port::Entry entry;
  port::poll();
  for (Rank rank = 0; rank < port::world_size(); ++rank) {
    if (is_stopped(rank, patience) && conflicts(storage.fd(), F_WRLCK, badge_of(rank))) return rank;
  }
  return std::nullopt;
}

void refuse_stopped_holder(const Storage& storage) {
  const port::Entry entry;
  const std::optional<Rank> holder =
      stopped_holder(storage, holds_lock_with_handler() ? Patience::kBounded : storage.patience());
  if (port::expelled()) throw Error(MPIX_ERR_UNREACHABLE, "this rank's machine has been expelled");
  if (holder) {
    throw Error(MPIX_ERR_UNREACHABLE, "world rank {} has locked {}, and does not answer", *holder,
                storage.path());
  }
}

// Such a lock neither keeps other readers out nor lets this rank write.
void refuse_own_read_lock(const Storage& storage, int type, ByteSpan bytes) {
  const auto lock = obstacle(storage.fd(), type, bytes);
  if (lock && is_own(*lock) && lock->l_type == F_RDLCK) {
    throw Error(MPI_ERR_FILE_IN_USE, "this process has locked {} to read", storage.path());
  }
}

// Returns how long it slept. Waits are counted in naps, so that a pause is no part of them.
Time nap(Time waited) {
  const Time length = std::clamp(waited / 16, kShortestNap, kLongestNap);
  const port::Absence absence;  // the holder may be a thread that needs the library
  std::this_thread::sleep_for(length);
  return length;
}

}  // namespace

Guard::Guard(Storage& storage, ByteSpan bytes, Use use, Need need) : storage_(storage) {
  if (storage.needs_locks()) need = Need::kAlways;
  if (need == Need::kNone || bytes.end <= bytes.begin) return;
  try {
    wait_for_lock(bytes, use == Use::kRead ? F_RDLCK : F_WRLCK, need);
  } catch (const Error&) {
    set_lock(storage_.fd(), F_UNLCK, claim_on(bytes));
    throw;
  }
}

void Guard::wait_for_lock(ByteSpan bytes, int type, Need need) {
  const int fd = storage_.fd();
  Time waited{};
  Time unused{};
  while (need == Need::kAlways || obstacle(fd, type, bytes)) {
    const bool overdue = waited >= timing::kPauseLimit;
    bool in_vain = false;
    if (!overdue && unused < kLongestCourtesy && is_claimed(fd, type, bytes)) {
      const bool stuck = waited >= kClaimAfter && stopped_holder(storage_, Patience::kBounded);
      in_vain = stuck || !conflicts(fd, F_WRLCK, bytes);
    } else if (try_lock(bytes, type, need)) {
      break;
    } else {
      if (overdue) refuse_stopped_holder(storage_);
      if (overdue && need == Need::kAlways) refuse_own_read_lock(storage_, type, bytes);
      if (waited >= kClaimAfter) set_lock(fd, type, claim_on(bytes));
    }
    const Time slept = nap(waited);
    waited += slept;
    if (in_vain) unused += slept;
  }
  if (waited >= kClaimAfter) set_lock(fd, F_UNLCK, claim_on(bytes));
}

// A claim may be another thread's.
Guard::~Guard() {
  if (among_threads_) set_lock(storage_.fd(), F_UNLCK, {0, kFirstClaim});
}

bool Guard::try_lock(ByteSpan bytes, int type, Need need) {
  std::unique_lock turn(storage_.locking, std::try_to_lock);
  if (!turn) {
    const port::Absence absence;  // the thread whose turn it is may need the library
    turn.lock();
  }
  const int fd = storage_.fd();
  if (set_lock_around(fd, type, badge_of(port::my_rank()), Need::kIfPossible) &&
      set_lock_around(fd, type, bytes, need)) {
    among_threads_ = std::move(turn);
    return true;
  }
  const int cause = errno;
  set_lock(fd, F_UNLCK, {0, kFirstClaim});
  errno = cause;
  if (cause != EAGAIN && cause != EACCES && cause != EINTR) throw_errno("lock", storage_.path());
  return false;
}

bool is_stopped(Rank rank, Patience patience) {
  return port::failed(rank) || port::cut_off(rank) ||
         (patience == Patience::kBounded && (port::paused(rank) || port::silent(rank)));
}

void await_readers(const Storage& storage, ByteSpan bytes) {
  for (Time waited{};; waited += nap(waited)) {
    const auto lock = obstacle(storage.fd(), F_WRLCK, bytes);
    if (!lock || lock->l_type == F_UNLCK || is_programs(*lock)) return;
    if (waited >= timing::kPauseLimit) refuse_stopped_holder(storage);
  }
}

void await_writers(Storage& storage, ByteSpan bytes) {
  if (bytes.end <= bytes.begin || !conflicts(storage.fd(), F_RDLCK, bytes)) return;
  const Guard guard(storage, bytes, storage.is_readable() ? Guard::Use::kRead : Guard::Use::kWrite,
                    Guard::Need::kIfPossible);
}

bool is_locked(const Storage& storage) {
  return conflicts(storage.fd(), F_WRLCK, {0, Walk::kBeyond});
}

Beacon::Beacon(const Storage& storage, std::uint64_t token)
    : fd_(storage.fd()),
      byte_(far_byte(token)),
      lit_(set_lock(fd_, storage.is_readable() ? F_RDLCK : F_WRLCK, byte_)) {}

Beacon::~Beacon() { set_lock(fd_, F_UNLCK, byte_); }

bool Beacon::shows_in(const Storage& storage, std::uint64_t token) {
  return conflicts(storage.fd(), F_WRLCK, far_byte(token));
}

}  // namespace tidelock::mpi::file
