#include "mpi/file/substitute_lock.hpp"

#include <unistd.h>

#include <filesystem>

#include "mpi/file/byte_locks.hpp"
#include "mpi/file/view.hpp"

namespace tidelock::mpi::file {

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
    at_root_ = std::make_unique<SubstituteLock>(file, "/");
  }
}

SubstituteLock::~SubstituteLock() {
  if (is_held_ && !file_.is_local()) unlink(storage_->path().c_str());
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
  return is_held_ && (!at_root_ || at_root_->try_take(badge));
}

bool SubstituteLock::is_taken() try {
  open(0);
  if (storage_ && is_librarys(obstacle(storage_->fd(), F_WRLCK, byte()))) return true;
  storage_.reset();  // so that one spare descriptor is enough
  return at_root_ && at_root_->is_taken();
} catch (const Error& error) {
  if (error.error_class() == MPI_ERR_IO) throw;
  return false;
}

}  // namespace tidelock::mpi::file
