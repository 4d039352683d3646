#include "mpi/file/own_fd.hpp"

#include <fcntl.h>
#include <pthread.h>

#include <mutex>
#include <set>

namespace tidelock::mpi::file {
namespace {

std::mutex among_forks;
auto& descriptors = *new std::set<Fd*>;

void close_in_child() {
  for (Fd* fd : descriptors) fd->reset();
  among_forks.unlock();
}

}  // namespace

OwnFd::OwnFd() {
  [[maybe_unused]] static const int once =
      pthread_atfork([] { among_forks.lock(); }, [] { among_forks.unlock(); }, close_in_child);
  const std::lock_guard lock(among_forks);
  descriptors.insert(&fd_);
}

OwnFd::~OwnFd() {
  const std::lock_guard lock(among_forks);
  descriptors.erase(&fd_);
}

int OwnFd::open(const char* path, int flags, int permissions) {
  const std::lock_guard lock(among_forks);
  fd_ = Fd(::open(path, flags | O_CLOEXEC, permissions));
  return fd_.get();
}

int OwnFd::close() { return ::close(fd_.release()); }

}  // namespace tidelock::mpi::file
