#include "mpi/file/deletion.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "mpi/file/fence.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/view.hpp"

namespace tidelock::mpi::file {
namespace {

// Under a window's exclusive lock, it locks the last byte that a file could have, and does without
// if this rank may not write the file. Under a shared one it only waits for that byte.
class NameGuard {
 public:
  NameGuard(const std::string& path, Patience patience) {
    struct stat file {};
    if (!holds_window_lock() || stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return;
    const bool exclusive = holds_exclusive_lock();
    try {
      storage_ = std::make_unique<Storage>(path, exclusive ? O_WRONLY : O_RDONLY, 0, patience);
    } catch (const Error&) {
      return;
    }
    const ByteSpan last{Walk::kBeyond - 1, Walk::kBeyond};
    if (exclusive) {
      guard_.emplace(*storage_, last, Guard::Use::kWrite, Guard::Need::kIfPossible);
    } else {
      await_writers(*storage_, last);
    }
  }

  std::unique_ptr<Storage> release() {
    guard_.reset();
    return std::move(storage_);
  }

 private:
  std::unique_ptr<Storage> storage_;
  std::optional<Guard> guard_;
};

}  // namespace

void delete_file(const std::string& path, Patience patience) {
  refuse_if_known_replaced();
  // A file that comes later has no guard, and may be the next holder's.
  struct stat name {};
  if (lstat(path.c_str(), &name) != 0) throw_errno("delete", path);
  const NameGuard guard(path, patience);
  refuse_if_replaced();
  if (unlink(path.c_str()) != 0) throw_errno("delete", path);
}

std::unique_ptr<Storage> await_deletion(const std::string& path, Patience patience) {
  std::unique_ptr<Storage> probe = NameGuard(path, patience).release();
  if (probe && !is_locked(*probe)) probe.reset();
  return probe;
}

}  // namespace tidelock::mpi::file
