// An open file, as the operating system sees it. Every failure is an Error of the fitting class.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "base/ids.hpp"
#include "mpi/core/error.hpp"
#include "mpi/datatype/datatype.hpp"
#include "mpi/file/own_fd.hpp"

namespace tidelock::mpi::file {

// Throws the Error that `errno` stands for: "cannot ACTION PATH: why".
[[noreturn]] void throw_errno(const char* action, const std::string& path);

// Whether to wait for a file lock whose holder is paused or silent. An error would only end a
// program that handles none, or go unread.
enum class Patience : std::uint8_t { kEndless, kBounded };

// Tells a file from a later one of its name, which may well get its inode too.
struct Identity {
  // None if there is no such file.
  static std::optional<Identity> of(const std::string& path);
  bool operator==(const Identity&) const = default;

  std::uint64_t device;
  std::uint64_t inode;
  Time born;  // zero if the file system does not say
};

class Storage {
 public:
  // With the flags of open().
  Storage(std::string path, int flags, int permissions, Patience patience);

  const std::string& path() const { return path_; }
  int fd() const { return fd_.get(); }
  // Whether all who use the file share one copy of each page.
  bool is_local() const { return local_; }
  bool is_regular() const { return regular_; }
  bool is_readable() const { return readable_; }
  bool needs_locks() const { return on_nfs_; }
  Patience patience() const { return patience_; }
  std::optional<Identity> identity() const;
  bool has_its_name() const { return identity() == Identity::of(path_); }
  bool is_deleted() const;

  // Writes all, or throws.
  void write(std::int64_t offset, Bytes bytes);
  // Returns how many bytes it read, which is fewer only at the end of the file.
  std::int64_t read(std::int64_t offset, MutableBytes bytes);

  std::int64_t size() const;
  // The time of the last change, as the server has it now; and setting that to the present.
  Time modified() const;
  void touch() const;
  void resize(std::int64_t bytes);
  void reserve(std::int64_t bytes);
  // Flushes what any process here has written. Once it has failed it always does, since the kernel
  // drops such pages and says so only once.
  void sync();
  void close();

  // For an error that costs data. File calls only return their errors by default, and a program
  // may never look, so the first is printed too.
  [[noreturn]] void throw_aloud(const Error& error);

  std::mutex locking;            // the threads share one set of locks, and this
  const void* holder = nullptr;  // the Guard that has them

 private:
  // Repeats a system call that a signal has interrupted.
  template <class Call>
  auto insist(const char* action, Call call) const;

  std::int64_t write_some(std::int64_t offset, Bytes bytes);

  std::string path_;
  Patience patience_;
  OwnFd fd_;
  bool readable_ = true;
  bool writable_;
  bool regular_ = false;
  bool on_nfs_ = false;
  bool local_ = false;
  int flush_errno_ = 0;
  std::atomic<bool> has_spoken_ = false;
};

}  // namespace tidelock::mpi::file
