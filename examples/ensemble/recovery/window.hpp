// A window whose epochs outlive other lock holders. This is all the RMA error handling there is.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "recovery/survivors.hpp"

namespace ensemble {

class Window {
 public:
  using Body = std::function<void()>;

  // Collective. Every byte starts as zero. From `erasable` on, that must mean "not written yet":
  // there, whatever a lost holder wrote without acknowledgment is zeroed again.
  Window(const char* name, std::size_t bytes, std::size_t erasable);
  ~Window() { MPI_Win_free(&win_); }  // collective
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  // Runs `body` under the target's exclusive lock, again if a reclaim interrupts it.
  // True: its writes are saved and its reads are valid. False: the target is dead or silent.
  bool epoch(int target, const Body& body) { return mend(target, attempt(target, body), body); }
  // Runs `body(i)` on each of `targets` likewise, all at once. Returns the i of those that failed.
  std::vector<int> epochs(std::span<const int> targets, const std::function<void(int)>& body);

  // For a body. A fault in either is returned again by the unlock, so it is handled there.
  void put(const void* data, std::size_t bytes, std::size_t offset);
  void fetch_and_op(const std::int64_t* operand, std::int64_t* old, std::size_t offset, MPI_Op op);

  void clear(std::size_t bytes);  // the first of this rank's own memory
  // Sleeps, unless this rank's memory was written or some rank's state changed since the last call.
  void await(int nap_us);

  std::size_t bytes() const { return bytes_; }
  // This rank's own memory, valid in an epoch on itself.
  template <class T>
  T& at(std::size_t offset) const {
    return *reinterpret_cast<T*>(base_ + offset);
  }
  // A look without the lock, good only as a hint that an epoch is worth opening.
  std::int64_t peek(std::size_t offset) const { return at<volatile std::int64_t>(offset); }

 private:
  int attempt(int target, const Body& body, int (*unlock)(int, MPI_Win) = MPI_Win_unlock);
  bool mend(int target, int error, const Body& body);
  void repair();

  const char* name_;
  std::size_t bytes_;
  std::size_t erasable_;
  char* base_ = nullptr;
  MPI_Win win_ = MPI_WIN_NULL;
  std::vector<int> ranks_;  // the window's, as the world numbers them
  int target_ = -1;         // of the latest epoch, as the window does
  [[maybe_unused]] MPI_Count events_seen_ = 0;
};

}  // namespace ensemble
