#include "mpi/file/storage.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <cstdio>
#include <cstring>

#include "mpi/file/assurance.hpp"

namespace tidelock::mpi::file {
namespace {

constexpr unsigned kXfs = 0x58465342;

int class_of(int number) {
  switch (number) {
    case ENOENT:
      return MPI_ERR_NO_SUCH_FILE;
    case EEXIST:
      return MPI_ERR_FILE_EXISTS;
    case EACCES:
    case EPERM:
      return MPI_ERR_ACCESS;
    case EROFS:
      return MPI_ERR_READ_ONLY;
    case ENOSPC:
      return MPI_ERR_NO_SPACE;
    case EDQUOT:
      return MPI_ERR_QUOTA;
    case EBUSY:
    case ETXTBSY:
      return MPI_ERR_FILE_IN_USE;
    case EISDIR:
    case ENOTDIR:
    case ENAMETOOLONG:
    case ELOOP:
      return MPI_ERR_BAD_FILE;
    default:
      return MPI_ERR_IO;
  }
}

Time time_of(const statx_timestamp& stamp) {
  return Time(static_cast<std::uint64_t>(stamp.tv_sec) * 1'000'000'000 + stamp.tv_nsec);
}

std::optional<Identity> identify(int fd, const char* path, int flags) {
  struct statx file {};
  if (statx(fd, path, flags, STATX_INO | STATX_BTIME, &file) != 0) return std::nullopt;
  return Identity{makedev(file.stx_dev_major, file.stx_dev_minor), file.stx_ino,
                  (file.stx_mask & STATX_BTIME) != 0 ? time_of(file.stx_btime) : Time{}};
}

bool is_unshared(const struct statfs& system) {
  const auto is = [&](unsigned type) { return system.f_type == type; };
  return is(EXT4_SUPER_MAGIC) || is(kXfs) || is(BTRFS_SUPER_MAGIC) || is(TMPFS_MAGIC) ||
         is(OVERLAYFS_SUPER_MAGIC);
}

}  // namespace

std::optional<Identity> Identity::of(const std::string& path) {
  return identify(AT_FDCWD, path.c_str(), 0);
}

void throw_errno(const char* action, const std::string& path) {
  const int number = errno;
  throw Error(class_of(number), "cannot {} {}: {}", action, path, std::strerror(number));
}

template <class Call>
auto Storage::insist(const char* action, Call call) const {
  while (true) {
    if (const auto result = call(); result >= 0) return result;
    if (errno != EINTR) throw_errno(action, path_);
  }
}

Storage::Storage(std::string path, int flags, int permissions, Patience patience)
    : path_(std::move(path)), patience_(patience), writable_((flags & O_ACCMODE) != O_RDONLY) {
  const auto open_with = [&](int how) { return fd_.open(path_.c_str(), how, permissions); };
  if ((flags & O_CREAT) != 0) await_assurance();
  // Even to write through a mapping, one must be allowed to read.
  if ((flags & O_ACCMODE) == O_WRONLY) readable_ = open_with((flags & ~O_ACCMODE) | O_RDWR) >= 0;
  if (fd() < 0) insist("open", [&] { return open_with(flags); });
  struct stat file {};
  struct statfs system {};
  insist("examine", [&] { return fstat(fd_.get(), &file) | fstatfs(fd_.get(), &system); });
  if (S_ISDIR(file.st_mode)) throw Error(MPI_ERR_BAD_FILE, "{} is a directory", path_);
  on_nfs_ = system.f_type == NFS_SUPER_MAGIC;
  regular_ = S_ISREG(file.st_mode);
  local_ = regular_ && is_unshared(system);
}

std::optional<Identity> Storage::identity() const { return identify(fd(), "", AT_EMPTY_PATH); }

void Storage::throw_aloud(const Error& error) {
  if (!has_spoken_.exchange(true)) std::fprintf(stderr, "tidelock: %s\n", error.what());
  throw Error(error);
}

std::int64_t Storage::write_some(std::int64_t offset, Bytes bytes) try {
  await_assurance();
  const ssize_t written =
      insist("write", [&] { return pwrite(fd_.get(), bytes.data(), bytes.size(), offset); });
  if (written == 0) throw Error(MPI_ERR_IO, "{} takes no more bytes at {}", path_, offset);
  return written;
} catch (const Error& error) {
  throw_aloud(error);
}

bool Storage::is_deleted() const {
  struct stat file {};
  return fstat(fd(), &file) != 0 || file.st_nlink == 0;
}

void Storage::write(std::int64_t offset, Bytes bytes) {
  while (!bytes.empty()) {
    const std::int64_t written = write_some(offset, bytes);
    offset += written;
    bytes = bytes.subspan(written);
  }
}

std::int64_t Storage::read(std::int64_t offset, MutableBytes bytes) {
  std::int64_t total = 0;
  while (total < std::ssize(bytes)) {
    const ssize_t got = insist("read", [&] {
      return pread(fd_.get(), &bytes[total], bytes.size() - total, offset + total);
    });
    if (got == 0) break;
    total += got;
  }
  return total;
}

std::int64_t Storage::size() const {
  struct stat file {};
  insist("examine", [&] { return fstat(fd_.get(), &file); });
  return file.st_size;
}

Time Storage::modified() const {
  struct statx file {};
  insist("examine",
         [&] { return statx(fd(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MTIME, &file); });
  return time_of(file.stx_mtime);
}

// If it fails, the old time is still a sign.
void Storage::touch() const { futimens(fd(), nullptr); }

void Storage::resize(std::int64_t bytes) {
  await_assurance();
  insist("resize", [&] { return ftruncate(fd_.get(), bytes); });
}

void Storage::reserve(std::int64_t bytes) {
  if (bytes == 0) return;
  await_assurance();
  insist("reserve space for", [&] { return -(errno = posix_fallocate(fd_.get(), 0, bytes)); });
}

// A device that keeps nothing, such as /dev/null, answers EINVAL.
void Storage::sync() try {
  if (!writable_) return;
  if (flush_errno_ == 0 && TEMP_FAILURE_RETRY(fdatasync(fd())) != 0 && errno != EINVAL) {
    flush_errno_ = errno;
  }
  if (flush_errno_ == 0) return;
  errno = flush_errno_;
  throw_errno("flush", path_);
} catch (const Error& error) {
  throw_aloud(error);
}

void Storage::close() try {
  if (fd_.close() != 0 && errno != EINTR) throw_errno("close", path_);
} catch (const Error& error) {
  throw_aloud(error);
}

}  // namespace tidelock::mpi::file
