#include "launch/watch/spool.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <random>

#include "base/format.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

// The user chose neither the file nor its folder, and may have sent the output to a private place.
constexpr mode_t kOwnerOnly = 0600;

// The ranks' own files come first. Some file systems allocate past the limit on a file's size, and
// then refuse the write.
std::size_t room_to_spare(const Fd& file) {
  constexpr std::size_t kShare = 100;
  struct statvfs disk {};
  fstatvfs(file.get(), &disk);
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  return std::min<std::size_t>(disk.f_bavail / kShare * disk.f_frsize, limit.rlim_cur);
}

// With a key file, the name is the same in each run, so another user may have made that file.
Fd open_own_file(const std::string& path) {
  constexpr int kFlags = O_WRONLY | O_APPEND | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  Fd file(open(path.c_str(), kFlags | O_CREAT | O_EXCL, kOwnerOnly));
  if (file || errno != EEXIST) return file;
  file = Fd(open(path.c_str(), kFlags));
  struct stat about {};
  if (!file) return file;
  if (fstat(file.get(), &about) == 0 && about.st_uid == geteuid()) {
    fchmod(file.get(), kOwnerOnly);
    return file;
  }
  file.reset();
  errno = EACCES;
  return file;
}

}  // namespace

// Gives back the room past the end.
Spool::~Spool() {
  if (uses_reserve_) std::ignore = ftruncate(reserve_.get(), lseek(reserve_.get(), 0, SEEK_END));
}

// The preferred folder is tried last, since it may be on a server that hangs.
void Spool::reserve(std::size_t bytes) {
  for (auto folder = folders_.rbegin(); folder != folders_.rend() && !reserve_; ++folder) {
    Fd file(open(folder->c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, kOwnerOnly));
    if (!file) continue;
    const std::size_t taken = std::min(bytes, room_to_spare(file));
    if (fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(taken)) != 0) continue;
    reserve_ = std::move(file);
    reserve_folder_ = *folder;
    reserved_bytes_ = taken;
  }
}

int Spool::write(std::string_view text) {
  if (!uses_reserve_) {
    const int error = write_in_a_folder(text);
    if (error == 0 || !name_reserve()) return error;
  }
  return write_all(reserve_.get(), text);
}

int Spool::sync() {
  const Fd& file = uses_reserve_ ? reserve_ : file_;
  if (file && fsync(file.get()) != 0 && errno != EINVAL) sync_error_ = errno;
  return sync_error_;
}

int Spool::write_in_a_folder(std::string_view text) {
  int first_error = 0;
  for (std::size_t tried = 0; tried < folders_.size(); ++tried) {
    if (!file_) file_ = open_own_file(folders_.front() + "/" + name_);
    const int error = file_ ? write_all(file_.get(), text) : errno;
    if (error == 0) return 0;
    if (first_error == 0) first_error = error;
    sync();
    file_.reset();
    std::rotate(folders_.begin(), folders_.begin() + 1, folders_.end());
  }
  return first_error;
}

// An earlier run or another user may have taken the plain name.
bool Spool::name_reserve() {
  const std::string source = formatted("/proc/self/fd/{}", reserve_.get());
  const std::string plain = formatted("{}/{}.more", reserve_folder_, name_);
  const auto link_as = [&](const std::string& path) {
    return linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
  };
  uses_reserve_ = reserve_ && (link_as(plain) ||
                               link_as(formatted("{}.{:08x}", plain, std::random_device()())));
  return uses_reserve_;
}

}  // namespace tidelock::launch
