// The memory of a window that is made again after each loss. Fresh pages would take most of the
// time that a group needs to mend.
#pragma once

#include <cstddef>
#include <memory>

#include "recovery/survivors.hpp"

namespace ensemble {

class LastingMemory {
 public:
  // Collective, and returns MPI's error. The last window must have been freed.
  int create_window(std::size_t bytes, MPI_Info info, MPI_Comm comm, MPI_Win& win) {
    if (bytes > bytes_) {
      void* base = nullptr;
      checked(MPI_Alloc_mem(MPI_Aint(bytes), MPI_INFO_NULL, &base));
      base_.reset(base);
      bytes_ = bytes;
    }
    return MPI_Win_create(base_.get(), MPI_Aint(bytes), 1, info, comm, &win);
  }

  template <class T>
  T* as() const {
    return static_cast<T*>(base_.get());
  }

 private:
  std::unique_ptr<void, int (*)(void*)> base_{nullptr, MPI_Free_mem};
  std::size_t bytes_ = 0;
};

}  // namespace ensemble
