// Where to lock in place of a file that cannot be locked itself.
#pragma once

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// Opens the folder, or else the nearest above it that can be read. Throws if there is none.
void open_nearest(std::optional<Storage>& opened, std::string folder, Patience patience);

// Beside a program's lock to the end of a file, the library's holders take turns at this instead.
// It is a byte of the folder, or of a hidden file if a folder's locks may keep to one machine.
class SubstituteLock {
 public:
  explicit SubstituteLock(const Storage& file) : file_(file) {}
  ~SubstituteLock();
  SubstituteLock(const SubstituteLock&) = delete;
  SubstituteLock& operator=(const SubstituteLock&) = delete;

  // For the life of this object. Throws if there is nothing to lock.
  bool try_take(ByteSpan badge);
  bool is_taken();
  // What is locked, once either of those has found it.
  const std::optional<Storage>& storage() const { return storage_; }

 private:
  void open(int flags);
  ByteSpan byte() const;

  const Storage& file_;
  std::optional<Storage> storage_;
  bool is_held_ = false;
};

}  // namespace tidelock::mpi::file
