#include "mpi/message/spill.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <new>

#include "base/fd.hpp"

namespace tidelock::mpi::message {
namespace {

// All spills share the file, which goes with the last of them.
Fd& file = *new Fd;
std::int64_t file_bytes = 0;
std::int64_t spills = 0;

}  // namespace

Spill::Spill(std::int64_t room) : offset_(file_bytes) {
  // To pass `ulimit -f` would raise SIGXFSZ, even in memory.
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (static_cast<rlim_t>(offset_ + room) > limit.rlim_cur) throw std::bad_alloc();
  if (!file) file = Fd(memfd_create("tidelock-spill", MFD_CLOEXEC));
  if (TEMP_FAILURE_RETRY(fallocate(file.get(), 0, offset_, room)) != 0) throw std::bad_alloc();
  file_bytes += room;
  ++spills;
}

Spill::~Spill() {
  if (--spills > 0) return;
  file.reset();
  file_bytes = 0;
}

void Spill::append(Bytes more) {
  while (!more.empty()) {
    const ssize_t written =
        checked(pwrite(file.get(), more.data(), more.size(), offset_ + size_), "keep a message");
    size_ += written;
    more = more.subspan(written);
  }
}

void Spill::read(const std::function<void(Bytes)>& take) const {
  std::array<std::byte, 4096> piece;
  for (std::int64_t done = 0; done < size_;) {
    const std::int64_t wanted = std::min(std::ssize(piece), size_ - done);
    const ssize_t got =
        checked(pread(file.get(), piece.data(), wanted, offset_ + done), "read a kept message");
    take(Bytes(piece.data(), got));
    done += got;
  }
}

}  // namespace tidelock::mpi::message
