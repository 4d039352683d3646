// Where to lock in place of a file that cannot be locked itself.
#pragma once

#include <memory>

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// Opens the folder, or else the nearest above it that can be read. Throws if there is none.
void open_nearest(std::optional<Storage>& opened, std::string folder, Patience patience);

// Beside a program's lock to the end of a file, the library's holders take turns at this instead.
// It is a byte of the folder, or of a hidden file if a folder's locks may keep to one machine.
// A local file also has a byte of the root folder, for those who found it in another folder.
// Any other file is marked with the folder instead.
class SubstituteLock {
 public:
  explicit SubstituteLock(const Storage& file) : SubstituteLock(file, file.folder()) {}
  SubstituteLock(const Storage& file, std::string folder);
  ~SubstituteLock();
  SubstituteLock(const SubstituteLock&) = delete;
  SubstituteLock& operator=(const SubstituteLock&) = delete;

  // For the life of this object. Throws if there is nothing to lock.
  // It needs a JobMarks::begin_use() that lasts as long.
  bool try_take(ByteSpan badge);
  // Throws if it cannot look for want of a descriptor, or for a like cause that may pass.
  bool is_taken();
  // What is locked, once either of those has found it.
  const std::optional<Storage>& storage() const {
    return storage_ || !second_ ? storage_ : second_->storage_;
  }

 private:
  void open(int flags);
  bool is_taken_here();
  bool is_taken_where_marked();
  ByteSpan byte() const;

  const Storage& file_;
  std::string folder_;
  std::optional<Storage> storage_;
  std::unique_ptr<SubstituteLock> second_;  // the root's, or that of a marked folder
  bool is_held_ = false;
  bool was_found_ = false;
};

}  // namespace tidelock::mpi::file
