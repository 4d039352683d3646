#include "mpi/file/substitute_lock.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "mpi/file/byte_locks.hpp"
#include "mpi/file/lock_marks.hpp"
#include "mpi/file/view.hpp"

namespace tidelock::mpi::file {
namespace {

bool has_only_its_name(const Storage& file) {
  struct stat about {};
  return fstat(file.fd(), &about) == 0 && about.st_nlink == 1 && file.has_its_name();
}

[[noreturn]] void refuse_unseen_lock(const Storage& file, const std::string& folder) {
  throw Error(MPI_ERR_FILE_IN_USE,
              "a rank may be changing {}, and its lock in {} cannot be opened from here",
              file.path(), folder);
}

}  // namespace

void open_nearest(std::optional<Storage>& opened, std::string folder, Patience patience) {
  while (true) {
    try {
      opened.emplace(folder, O_RDONLY | O_DIRECTORY, 0, patience);
      return;
    } catch (const Error& error) {
      std::string above = std::filesystem::path(folder).parent_path();
      if (above == folder || error.error_class() == MPI_ERR_IO) throw;
      folder = std::move(above);
    }
  }
}

SubstituteLock::SubstituteLock(const Storage& file, std::string folder)
    : file_(file), folder_(std::move(folder)) {
  if (file.is_local() && folder_ != "/" && access("/", R_OK) == 0) {
    second_ = std::make_unique<SubstituteLock>(file, "/");
  }
}

SubstituteLock::~SubstituteLock() {
  if (!is_held_ || file_.is_local()) return;
  remove_lock_mark(file_.fd(), folder_);
  unlink(storage_->path().c_str());
}

void SubstituteLock::open(int flags) {
  if (file_.is_local()) return open_nearest(storage_, folder_, file_.patience());
  const std::string path = formatted("{}/.lock-{:x}", folder_, file_.inode());
  if (flags == O_CREAT || access(path.c_str(), F_OK) == 0) {
    storage_.emplace(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | flags, 0444, file_.patience());
  }
}

ByteSpan SubstituteLock::byte() const {
  const auto offset = static_cast<std::int64_t>(file_.inode() % Walk::kBeyond);
  return {offset, offset + 1};
}

// A folder can be locked only to read. Of two that do so at once, at least one sees the other.
bool SubstituteLock::try_take(ByteSpan badge) {
  open(O_CREAT);
  const int fd = storage_->fd();
  if (is_librarys(obstacle(fd, F_WRLCK, byte()))) return false;
  if (!set_lock(fd, F_RDLCK, byte())) throw_errno("lock", storage_->path());
  set_lock(fd, F_RDLCK, badge);
  is_held_ = !is_librarys(obstacle(fd, F_WRLCK, byte())) && storage_->has_its_name();
  if (!is_held_) return false;
  if (file_.is_local()) return !second_ || second_->try_take(badge);
  if (!set_lock_mark(file_.fd(), folder_)) {
    // Whoever opens the file by a later name then finds the mark.
    if (!file_.job_marks.try_set()) return false;
    if (!has_only_its_name(file_))
      throw Error(MPI_ERR_IO, "it has another name, and takes no extended attribute");
  }
  return !is_taken_where_marked();
}

bool SubstituteLock::is_taken() {
  if (is_taken_here()) return true;
  return file_.is_local() ? second_ && second_->is_taken_here() : is_taken_where_marked();
}

// A hidden file is there for as long as its mark is, so one that cannot be opened all that time is
// out of this rank's reach, and may be locked.
bool SubstituteLock::is_taken_where_marked() {
  for (const LockMark& mark : lock_marks(file_.fd(), file_.path())) {
    if (is_held_ && mark.folder == folder_) continue;
    second_ = std::make_unique<SubstituteLock>(file_, mark.folder);
    if (second_->is_taken_here()) {
      // The folder may have two paths, and a rank that died may have left the other's mark.
      if (!is_held_ || second_->storage_->identity() != storage_->identity()) return true;
      remove_lock_mark(file_.fd(), mark.folder);
    } else if (!second_->was_found_ &&
               std::ranges::count(lock_marks(file_.fd(), file_.path()), mark) != 0) {
      refuse_unseen_lock(file_, mark.folder);
    }
  }
  // These marks outlast the hidden file, so only a folder that is out of reach leaves a doubt.
  for (const auto& [folder, may_be_in_use] : file_.job_marks.elsewhere()) {
    second_ = std::make_unique<SubstituteLock>(file_, folder);
    if (second_->is_taken_here()) return true;
    if (may_be_in_use && access(folder.c_str(), X_OK) != 0) refuse_unseen_lock(file_, folder);
  }
  return false;
}

bool SubstituteLock::is_taken_here() try {
  open(0);
  was_found_ = storage_.has_value();
  if (storage_ && is_librarys(obstacle(storage_->fd(), F_WRLCK, byte()))) return true;
  storage_.reset();  // so that one spare descriptor is enough
  return false;
} catch (const Error& error) {
  if (error.error_class() == MPI_ERR_IO) throw;
  return false;
}

}  // namespace tidelock::mpi::file
