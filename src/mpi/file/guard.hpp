// Keeps the guards of other ranks and threads off some bytes of a file.
#pragma once

#include "mpi/file/storage.hpp"

namespace tidelock::mpi::file {

// An NFS client shares its writes, and sees others', only at a lock, and may write whole pages
// without one; so there it always locks. The kernel's locks cannot be taken from a rank that has
// stopped, so its waiters throw MPIX_ERR_UNREACHABLE.
class Guard {
 public:
  enum class Use : std::uint8_t { kRead, kWrite };

  Guard(Storage& storage, ByteSpan bytes, Use use, bool atomic);
  ~Guard();
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;

 private:
  void wait_for_lock(ByteSpan bytes, int type);
  bool try_lock(ByteSpan bytes, int type);
  void refuse_stopped_holder() const;

  Storage& storage_;
  std::unique_lock<std::mutex> among_threads_;
};

}  // namespace tidelock::mpi::file
