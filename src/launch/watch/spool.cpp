#include "launch/watch/spool.hpp"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/format.hpp"
#include "launch/system/files.hpp"

namespace tidelock::launch {
namespace {

// Some file systems allocate past the limit on a file's size, and then refuse the write.
bool allocate(const Fd& file, off_t from, off_t bytes) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  return static_cast<rlim_t>(from) + bytes <= limit.rlim_cur &&
         fallocate(file.get(), FALLOC_FL_KEEP_SIZE, from, bytes) == 0;
}

// With a key file, the name is the same in each run, so another user may have made that file.
Fd open_own_file(const std::string& path) {
  constexpr int kFlags = O_WRONLY | O_APPEND | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  Fd file(open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0666));
  if (file || errno != EEXIST) return file;
  file = Fd(open(path.c_str(), kFlags));
  struct stat about {};
  if (!file || (fstat(file.get(), &about) == 0 && about.st_uid == geteuid())) return file;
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
    Fd file(open(folder->c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0666));
    if (!file || !allocate(file, 0, 2 * static_cast<off_t>(bytes))) continue;
    reserve_ = std::move(file);
    reserve_folder_ = *folder;
    reserved_bytes_ = static_cast<off_t>(bytes);
  }
}

int Spool::write(std::string_view text) {
  if (!uses_reserve_) {
    const int error = write_in_a_folder(text);
    if (error == 0 || !name_reserve()) return error;
  }
  used_bytes_ += std::ssize(text);
  if (!allocate(reserve_, used_bytes_, reserved_bytes_)) ran_short_ = true;
  return write_all(reserve_.get(), text);
}

int Spool::write_in_a_folder(std::string_view text) {
  int first_error = 0;
  for (std::size_t tried = 0; tried < folders_.size(); ++tried) {
    if (!file_) file_ = open_own_file(folders_.front() + "/" + name_);
    const int error = file_ ? write_all(file_.get(), text) : errno;
    if (error == 0) return 0;
    if (first_error == 0) first_error = error;
    file_.reset();
    std::rotate(folders_.begin(), folders_.begin() + 1, folders_.end());
  }
  return first_error;
}

bool Spool::name_reserve() {
  const std::string source = formatted("/proc/self/fd/{}", reserve_.get());
  const std::string path = formatted("{}/{}.more", reserve_folder_, name_);
  uses_reserve_ =
      reserve_ && linkat(AT_FDCWD, source.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
  return uses_reserve_;
}

}  // namespace tidelock::launch
