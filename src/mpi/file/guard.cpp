#include "mpi/file/guard.hpp"

#include <fcntl.h>
#include <mpi-ext.h>

#include <thread>

#include "base/job.hpp"
#include "mpi/file/fence.hpp"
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

bool conflicts(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

// The lock of a process is none of the library's, and the program may keep it for good.
bool is_possible(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_GETLK, &lock) == 0 && (lock.l_type == F_UNLCK || lock.l_pid == -1);
}

// A lock of the program's that runs to the end of the file covers every claim and badge.
bool is_claimed(int fd, int type, ByteSpan bytes) {
  return conflicts(fd, type, claim_on(bytes)) && is_possible(fd, type, claim_on(bytes));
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
  // Counted in naps, so that a pause of this rank is no part of them.
  Time waited{};
  Time unused{};
  while (need == Need::kAlways || is_possible(fd, type, bytes)) {
    const Time nap = std::clamp(waited / 16, kShortestNap, kLongestNap);
    const bool overdue = waited >= timing::kPauseLimit;
    if (!overdue && unused < kLongestCourtesy && is_claimed(fd, type, bytes)) {
      const bool stuck = waited >= kClaimAfter && stopped_holder(Patience::kBounded);
      if (stuck || !conflicts(fd, F_WRLCK, bytes)) unused += nap;
    } else if (try_lock(bytes, type)) {
      break;
    } else {
      if (overdue) refuse_stopped_holder();
      if (waited >= kClaimAfter) set_lock(fd, type, claim_on(bytes));
    }
    const port::Absence absence;  // the holder may be a thread that needs the library
    std::this_thread::sleep_for(nap);
    waited += nap;
  }
  if (waited >= kClaimAfter) set_lock(fd, F_UNLCK, claim_on(bytes));
}

// A claim may be another thread's.
Guard::~Guard() {
  if (among_threads_) set_lock(storage_.fd(), F_UNLCK, {0, kFirstClaim});
}

bool Guard::try_lock(ByteSpan bytes, int type) {
  std::unique_lock turn(storage_.locking, std::try_to_lock);
  if (!turn) {
    const port::Absence absence;  // the thread whose turn it is may need the library
    turn.lock();
  }
  const int fd = storage_.fd();
  const ByteSpan badge = badge_of(port::my_rank());
  if ((set_lock(fd, type, badge) || !is_possible(fd, type, badge)) && set_lock(fd, type, bytes)) {
    among_threads_ = std::move(turn);
    return true;
  }
  const int cause = errno;
  set_lock(fd, F_UNLCK, badge);
  errno = cause;
  if (cause != EAGAIN && cause != EACCES && cause != EINTR) throw_errno("lock", storage_.path());
  return false;
}

std::optional<Rank> Guard::stopped_holder(Patience patience) const {
  const port::Entry entry;
  port::poll();
  for (Rank rank = 0; rank < port::world_size(); ++rank) {
    const bool gone = port::failed(rank) || port::cut_off(rank);
    const bool away = patience == Patience::kBounded && (port::paused(rank) || port::silent(rank));
    if ((gone || away) && conflicts(storage_.fd(), F_WRLCK, badge_of(rank))) return rank;
  }
  return std::nullopt;
}

void Guard::refuse_stopped_holder() const {
  const port::Entry entry;
  const std::optional<Rank> holder =
      stopped_holder(holds_lock_with_handler() ? Patience::kBounded : storage_.patience());
  if (port::expelled()) throw Error(MPIX_ERR_UNREACHABLE, "this rank's machine has been expelled");
  if (holder) {
    throw Error(MPIX_ERR_UNREACHABLE, "world rank {} has locked {}, and does not answer", *holder,
                storage_.path());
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
