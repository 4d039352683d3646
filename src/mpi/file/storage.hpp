// An open file, as the operating system sees it. Every failure is an Error of the fitting class.
#pragma once

#include <atomic>
#include <mutex>
#include <string>

#include "base/fd.hpp"
#include "base/ids.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi::file {

// Throws the Error that `errno` stands for: "cannot ACTION PATH: why".
[[noreturn]] void throw_errno(const char* action, const std::string& path);

class Storage {
 public:
  // With the flags of open().
  Storage(std::string path, int flags, int permissions = 0666);

  const std::string& path() const { return path_; }
  int fd() const { return fd_.get(); }
  // Whether all who use the file share one copy of each page.
  bool is_local() const { return local_; }
  void note_change() { changed_ = true; }

  // Writes all, or throws.
  void write(std::int64_t offset, Bytes bytes);
  // Returns how many bytes it read, which is fewer only at the end of the file.
  std::int64_t read(std::int64_t offset, MutableBytes bytes);

  std::int64_t size();
  void resize(std::int64_t bytes);
  void reserve(std::int64_t bytes);
  void sync();
  void close();

  // Keeps the guards of other ranks and threads off some bytes. An NFS client shares its writes,
  // and sees others', only at a lock, and may write whole pages without one; so there it always
  // locks.
  class Guard {
   public:
    enum class Use : std::uint8_t { kRead, kWrite };

    Guard(Storage& storage, ByteSpan bytes, Use use, bool atomic);
    ~Guard();
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;

   private:
    Storage& storage_;
    std::unique_lock<std::mutex> among_threads_;
  };
  bool needs_locks() const { return on_nfs_; }

 private:
  // Repeats a system call that a signal has interrupted.
  template <class Call>
  auto insist(const char* action, Call call) const;

  std::string path_;
  Fd fd_;
  bool readable_ = true;
  bool on_nfs_ = false;
  bool local_ = false;
  std::atomic<bool> changed_ = false;  // since the last sync()
  std::mutex mutex_;
};

}  // namespace tidelock::mpi::file
