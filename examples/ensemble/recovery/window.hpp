// A window whose epochs outlive other lock holders. This is all the RMA error handling there is.
#pragma once

#include <cstddef>
#include <cstdint>

#include "world.hpp"

namespace ensemble {

// The class of an error that a fault caused, or MPI_SUCCESS. Any other error ends the job.
int checked(int error);
// For a rank whose machine was expelled. The others finish without it.
[[noreturn]] void leave_job();

class Window {
 public:
  // Collective. Every byte starts as zero. From `erasable` on, a zero must mean "not written yet":
  // there, whatever a lost holder wrote without acknowledgment is zeroed again.
  Window(const char* name, std::size_t bytes, std::size_t erasable);
  ~Window();  // collective
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  // Runs `body` under the target's exclusive lock, again if a reclaim interrupts it.
  // True: its writes are saved and its reads are valid. False: the target is dead or silent.
  template <class Body>
  bool epoch(int target, Body body) {
    for (;;) {
      int error = lock(target);
      if (error == MPI_SUCCESS) {
        body();
        error = checked(MPI_Win_unlock(target, win_));
      }
      if (error == MPI_SUCCESS) return true;
      if (!recover(error)) return false;
    }
  }

  // For a body. A fault in any of these is returned again by the unlock, so it is handled there.
  void put(const void* data, std::size_t bytes, std::size_t offset);
  void get(void* data, std::size_t bytes, std::size_t offset);
  void fetch_and_op(const std::int64_t* operand, std::int64_t* old, std::size_t offset, MPI_Op op);
  bool flush();

  std::size_t bytes() const { return bytes_; }
  // This rank's own memory, valid in an epoch on itself.
  template <class T>
  T& at(std::size_t offset) const {
    return *reinterpret_cast<T*>(base_ + offset);
  }
  // A look without the lock, good only as a hint that an epoch is worth opening.
  std::int64_t peek(std::size_t offset) const { return at<volatile std::int64_t>(offset); }

 private:
  int lock(int target);
  bool recover(int error);
  int repair();
  void erase_unacknowledged(int report);

  const char* name_;
  std::size_t bytes_;
  std::size_t erasable_;
  char* base_ = nullptr;
  MPI_Win win_ = MPI_WIN_NULL;
  int target_ = -1;
};

}  // namespace ensemble
