#include "mpi/file/deletion.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "mpi/file/fence.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/view.hpp"

namespace tidelock::mpi::file {
namespace {

// Under a window's exclusive lock, it locks the last byte that a file could have. It does without
// if this rank may not write the file.
class NameGuard {
 public:
  NameGuard(const std::string& path, Patience patience) {
    struct stat file {};
    if (!holds_exclusive_lock() || stat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return;
    try {
      storage_.emplace(path, O_WRONLY, 0, patience);
    } catch (const Error&) {
      return;
    }
    guard_.emplace(*storage_, ByteSpan{Walk::kBeyond - 1, Walk::kBeyond}, Guard::Use::kWrite,
                   Guard::Need::kIfPossible);
  }

 private:
  std::optional<Storage> storage_;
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

void await_deletion(const std::string& path, Patience patience) {
  const NameGuard guard(path, patience);
}

}  // namespace tidelock::mpi::file
