#include "mpi/file/guard.hpp"

#include <fcntl.h>
#include <mpi-ext.h>

#include <thread>

#include "mpi/file/view.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/port.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::file {
namespace {

constexpr Time kShortestNap = 20us;
constexpr Time kLongestNap = 50ms;
constexpr Time kClaimAfter = 1ms;
// A waiter that leaves free bytes alone for this long may have stopped.
constexpr Time kLongestCourtesy = 2 * kLongestNap;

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

// The kernel does not say who has such a lock, so a holder also locks a byte that stands for it.
ByteSpan badge_of(Rank rank) { return {Walk::kBeyond + rank, Walk::kBeyond + rank + 1}; }

// A waiter locks a small image of its bytes, past the badges, to ask newcomers to let it go first.
ByteSpan claim_on(ByteSpan bytes) {
  constexpr std::int64_t kFirst = Walk::kBeyond + (std::int64_t{1} << 32);
  return {kFirst + bytes.begin / 2, kFirst + (bytes.end - 1) / 2 + 1};
}

bool conflicts(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

Guard::Guard(Storage& storage, ByteSpan bytes, Use use, bool atomic) : storage_(storage) {
  if ((!atomic && !storage.needs_locks()) || bytes.end <= bytes.begin) return;
  try {
    wait_for_lock(bytes, use == Use::kRead ? F_RDLCK : F_WRLCK);
  } catch (const Error&) {
    set_lock(storage_.fd(), F_UNLCK, claim_on(bytes));
    throw;
  }
}

void Guard::wait_for_lock(ByteSpan bytes, int type) {
  const int fd = storage_.fd();
  // Counted in naps, so that a pause of this rank is no part of them.
  Time waited{};
  Time unused{};
  while (true) {
    const Time nap = std::clamp(waited / 16, kShortestNap, kLongestNap);
    const bool overdue = waited >= timing::kPauseLimit;
    if (!overdue && unused < kLongestCourtesy && conflicts(fd, type, claim_on(bytes))) {
      if (!conflicts(fd, F_WRLCK, bytes)) unused += nap;
    } else if (try_lock(bytes, type)) {
      break;
    } else {
      if (overdue) refuse_stopped_holder();
      if (waited >= kClaimAfter) set_lock(fd, type, claim_on(bytes));
    }
    std::this_thread::sleep_for(nap);
    waited += nap;
  }
  if (waited >= kClaimAfter) set_lock(fd, F_UNLCK, claim_on(bytes));
}

Guard::~Guard() {
  if (among_threads_) set_lock(storage_.fd(), F_UNLCK, {});
}

bool Guard::try_lock(ByteSpan bytes, int type) {
  std::unique_lock turn(storage_.locking);
  const int fd = storage_.fd();
  if (set_lock(fd, type, badge_of(port::my_rank())) && set_lock(fd, type, bytes)) {
    among_threads_ = std::move(turn);
    return true;
  }
  const int cause = errno;
  set_lock(fd, F_UNLCK, badge_of(port::my_rank()));
  errno = cause;
  if (cause != EAGAIN && cause != EACCES && cause != EINTR) throw_errno("lock", storage_.path());
  return false;
}

void Guard::refuse_stopped_holder() const {
  const port::Entry entry;
  port::poll();
  if (port::expelled()) throw Error(MPIX_ERR_UNREACHABLE, "this rank's machine has been expelled");
  for (Rank rank = 0; rank < port::world_size(); ++rank) {
    const bool gone = port::failed(rank) || port::cut_off(rank);
    const bool away =
        storage_.patience() == Patience::kBounded && (port::paused(rank) || port::silent(rank));
    if ((gone || away) && conflicts(storage_.fd(), F_WRLCK, badge_of(rank))) {
      throw Error(MPIX_ERR_UNREACHABLE, "world rank {} has locked {}, and does not answer", rank,
                  storage_.path());
    }
  }
}

}  // namespace tidelock::mpi::file
