// Revokes a file's own communicator with the one that opened it, which is all that a program has.
#pragma once

#include "base/ids.hpp"

namespace tidelock::mpi::file {

class LinkedRevocation {
 public:
  LinkedRevocation(ContextId parent, ContextId child);
  ~LinkedRevocation();
  LinkedRevocation(const LinkedRevocation&) = delete;
  LinkedRevocation& operator=(const LinkedRevocation&) = delete;

 private:
  ContextId child_;
};

}  // namespace tidelock::mpi::file
