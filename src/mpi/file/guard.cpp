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

bool holds_lock(int fd, Rank rank) {
  struct flock lock = lock_of(F_WRLCK, badge_of(rank));
  return fcntl(fd, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

}  // namespace

Guard::Guard(Storage& storage, ByteSpan bytes, Use use, bool atomic) : storage_(storage) {
  if ((!atomic && !storage.needs_locks()) || bytes.end <= bytes.begin) return;
  // Counted in naps, so that a pause of this rank is no part of it.
  for (Time waited{}; !try_lock(bytes, use == Use::kRead ? F_RDLCK : F_WRLCK);) {
    if (waited >= timing::kPauseLimit) refuse_stopped_holder();
    const Time nap = std::clamp(waited / 16, kShortestNap, kLongestNap);
    std::this_thread::sleep_for(nap);
    waited += nap;
  }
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
  set_lock(fd, F_UNLCK, {});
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
    if ((gone || away) && holds_lock(storage_.fd(), rank)) {
      throw Error(MPIX_ERR_UNREACHABLE, "world rank {} has locked {}, and does not answer", rank,
                  storage_.path());
    }
  }
}

}  // namespace tidelock::mpi::file
