// A descriptor that no forked child keeps. A child's copy would hold on to this rank's file locks.
#pragma once

#include "base/fd.hpp"

namespace tidelock::mpi::file {

class OwnFd {
 public:
  OwnFd();
  ~OwnFd();
  OwnFd(const OwnFd&) = delete;
  OwnFd& operator=(const OwnFd&) = delete;

  // Each returns what the system call does.
  int open(const char* path, int flags, int permissions);
  int close();

  int get() const { return fd_.get(); }

 private:
  Fd fd_;
};

}  // namespace tidelock::mpi::file
