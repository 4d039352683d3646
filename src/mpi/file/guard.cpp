#include "mpi/file/guard.hpp"

#include <fcntl.h>
#include <mpi-ext.h>

#include <thread>
#include <vector>

#include "base/job.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/own_locks.hpp"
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
constexpr ByteSpan kPastClaims{kFirstClaim + Walk::kBeyond / 2,
                               kFirstClaim + Walk::kBeyond / 2 + 1};

// Stands for whatever bytes a holder leaves out, so that those who pass a program's lock take
// turns.
constexpr ByteSpan kLeftOut{Walk::kBeyond, Walk::kBeyond + 1};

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

// The library's locks belong to no process, and never run to the end of the file. A network file
// system names no process even for a program's lock.
bool is_plainly_programs(const struct flock& lock) {
  return lock.l_type != F_UNLCK && (lock.l_pid != -1 || lock.l_len == 0);
}

ByteSpan overlap(const struct flock& lock, ByteSpan bytes) {
  const bool ends_within = lock.l_len != 0 && lock.l_len < bytes.end - lock.l_start;
  return {std::max<std::int64_t>(lock.l_start, bytes.begin),
          ends_within ? lock.l_start + lock.l_len : bytes.end};
}

// A write lock of this process is in the way of the open file, but not of the process. So is one
// that has just been let go.
bool is_own_to_write(int fd, const struct flock& lock, ByteSpan bytes) {
  const ByteSpan part = overlap(lock, bytes);
  struct flock others = lock_of(F_WRLCK, part);
  return lock.l_type == F_WRLCK && fcntl(fd, F_GETLK, &others) == 0 && others.l_type == F_UNLCK &&
         (lock.l_pid == getpid() || (lock.l_pid == -1 && has_own_write_lock(fd, part)));
}

// A lock of the program's that runs to the end of the file covers every claim and badge.
bool is_claimed(int fd, int type, ByteSpan bytes) {
  const auto lock = obstacle(fd, type, claim_on(bytes));
  return lock && lock->l_type != F_UNLCK && !is_plainly_programs(*lock);
}

// What is known of a lock that is not plainly a program's.
enum class Unnamed : std::uint8_t { kMayBeLibrarys, kIsPrograms, kIsUnknowable };

// Beside a lock to the end of the file no holder has a badge. If that lock names no process, the
// program's others will name none either.
bool are_holders_unknowable(int fd) {
  const auto lock = obstacle(fd, F_WRLCK, kPastClaims);
  return lock && lock->l_type != F_UNLCK && lock->l_pid == -1;
}

// The library's holders take their badge first, if no lock runs to the end of the file. So while
// this rank has every badge, whatever is in its way is a program's.
bool take_all_badges(int fd, int type) {
  return !conflicts(fd, F_WRLCK, kPastClaims) && set_lock(fd, type, {Walk::kBeyond, kFirstClaim});
}

void keep_own_badge(int fd) {
  const ByteSpan own = badge_of(port::my_rank());
  for (const ByteSpan rest : {ByteSpan{Walk::kBeyond, own.begin}, ByteSpan{own.end, kFirstClaim}}) {
    if (rest.begin < rest.end) set_lock(fd, F_UNLCK, rest);
  }
}

// Locks all of the bytes that `need` does not leave out. If it fails, it may have locked some.
Guard::Attempt set_lock_around(int fd, int type, ByteSpan bytes, Guard::Need need,
                               Unnamed unnamed = Unnamed::kMayBeLibrarys) {
  using enum Guard::Outcome;
  for (std::vector<ByteSpan> rest{bytes}; !rest.empty();) {
    const ByteSpan part = rest.back();
    rest.pop_back();
    if (part.end <= part.begin || set_lock(fd, type, part)) continue;
    if (errno != EAGAIN && errno != EACCES) return {errno == EINTR ? kBusy : kFailed};
    const auto lock = obstacle(fd, type, part);
    if (!lock || lock->l_type == F_UNLCK) return {kBusy};
    const bool is_programs = unnamed == Unnamed::kIsPrograms || is_plainly_programs(*lock);
    if (!is_programs && unnamed == Unnamed::kMayBeLibrarys) return {kBusy};
    if ((!is_programs || need == Guard::Need::kAlways) && !is_own_to_write(fd, *lock, part)) {
      return {kBehindProgram, lock->l_pid, lock->l_start, lock->l_len};
    }
    const ByteSpan left_out = overlap(*lock, part);
    if (need == Guard::Need::kIfPossible && part.begin < Walk::kBeyond) rest.push_back(kLeftOut);
    rest.push_back({part.begin, left_out.begin});
    rest.push_back({left_out.end, part.end});
  }
  return {kLocked};
}

std::optional<Rank> stopped_holder(const Storage& storage, Patience patience) {
  const port::Entry entry;
  port::poll();
  std::optional<Rank> found;
  port::for_each_in_family([&](Rank rank) {
    if (!found && is_stopped(rank, patience) && conflicts(storage.fd(), F_WRLCK, badge_of(rank)))
      found = rank;
  });
  return found;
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
  Attempt last;
  Time same_since{};
  while (need == Need::kAlways || obstacle(fd, type, bytes)) {
    const bool overdue = waited >= timing::kPauseLimit;
    bool in_vain = false;
    if (!overdue && unused < kLongestCourtesy && is_claimed(fd, type, bytes)) {
      const bool stuck = waited >= kClaimAfter && stopped_holder(storage_, Patience::kBounded);
      in_vain = stuck || !conflicts(fd, F_WRLCK, bytes);
    } else {
      const Attempt attempt = try_lock(bytes, type, need, waited >= kClaimAfter);
      if (attempt.outcome == Outcome::kLocked) break;
      if (std::exchange(last, attempt) != attempt) same_since = waited;
      if (attempt.outcome == Outcome::kBehindProgram) {
        if (waited - same_since >= timing::kPauseLimit) {
          storage_.throw_aloud(
              Error(MPI_ERR_FILE_IN_USE, "a program keeps a lock on {}", storage_.path()));
        }
      } else if (overdue) {
        refuse_stopped_holder(storage_);
      }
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

Guard::Attempt Guard::try_lock(ByteSpan bytes, int type, Need need, bool has_waited) {
  std::unique_lock turn(storage_.locking, std::try_to_lock);
  if (!turn) {
    const port::Absence absence;  // the thread whose turn it is may need the library
    turn.lock();
  }
  const int fd = storage_.fd();
  Attempt attempt = set_lock_around(fd, type, badge_of(port::my_rank()), Need::kIfPossible);
  if (attempt.outcome == Outcome::kLocked) {
    attempt = set_lock_around(fd, type, bytes, need);
    const bool looks_closer = attempt.outcome == Outcome::kBusy && has_waited;
    if (looks_closer && take_all_badges(fd, type)) {
      attempt = set_lock_around(fd, type, bytes, need, Unnamed::kIsPrograms);
      if (attempt.outcome == Outcome::kLocked) keep_own_badge(fd);
    } else if (looks_closer && are_holders_unknowable(fd)) {
      attempt = set_lock_around(fd, type, bytes, need, Unnamed::kIsUnknowable);
    }
  }
  if (attempt.outcome == Outcome::kLocked) {
    among_threads_ = std::move(turn);
    return attempt;
  }
  const int cause = errno;
  set_lock(fd, F_UNLCK, {0, kFirstClaim});
  errno = cause;
  if (attempt.outcome == Outcome::kFailed) throw_errno("lock", storage_.path());
  return attempt;
}

bool is_stopped(Rank rank, Patience patience) {
  return port::failed(rank) || port::cut_off(rank) ||
         (patience == Patience::kBounded && (port::paused(rank) || port::silent(rank)));
}

void await_readers(const Storage& storage, ByteSpan bytes) {
  for (Time waited{};; waited += nap(waited)) {
    const auto lock = obstacle(storage.fd(), F_WRLCK, bytes);
    if (!lock || lock->l_type == F_UNLCK || is_plainly_programs(*lock)) return;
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
