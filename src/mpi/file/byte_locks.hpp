// The kernel's locks on bytes of a file. None of these waits.
#pragma once

#include <fcntl.h>

#include <optional>

#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi::file {

inline struct flock lock_of(int type, ByteSpan bytes) {
  struct flock lock {};
  lock.l_type = static_cast<short>(type);
  lock.l_start = bytes.begin;
  lock.l_len = bytes.end - bytes.begin;
  return lock;
}

// A lock of the open file, and not of the process, so that closing another descriptor keeps it.
inline bool set_lock(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_SETLK, &lock) == 0;
}

// A lock that is in the way, or one of type F_UNLCK. None if the file system has no locks.
inline std::optional<struct flock> obstacle(int fd, int type, ByteSpan bytes) {
  struct flock lock = lock_of(type, bytes);
  return fcntl(fd, F_OFD_GETLK, &lock) == 0 ? std::optional(lock) : std::nullopt;
}

inline bool conflicts(int fd, int type, ByteSpan bytes) {
  const auto lock = obstacle(fd, type, bytes);
  return lock && lock->l_type != F_UNLCK;
}

// The library's locks belong to no process, and never run to the end of the file, or nearly so. A
// network file system names no process even for a program's lock.
inline bool is_plainly_programs(const struct flock& lock) {
  constexpr std::int64_t kLongest = std::int64_t{7} << 60;
  return lock.l_type != F_UNLCK && (lock.l_pid != -1 || lock.l_len == 0 || lock.l_len > kLongest);
}

// Whether there is a lock, and it may be.
inline bool is_librarys(const std::optional<struct flock>& lock) {
  return lock && lock->l_type != F_UNLCK && !is_plainly_programs(*lock);
}

}  // namespace tidelock::mpi::file
