// A window whose epochs outlive other lock holders. This is all the RMA error handling there is.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "options.hpp"
#include "recovery/lasting_memory.hpp"
#include "recovery/survivors.hpp"

namespace ensemble {

// The most seconds that each has taken in this rank, in any window.
struct LongestCalls {
  void add(const LongestCalls& other);

  double epoch = 0;  // from its lock to its unlock
  double creation = 0;
};
const LongestCalls& longest_calls();

class Window {
 public:
  using Body = std::function<void()>;

  Window(const char* name, const Options& options) : name_(name), options_(options) {}
  ~Window() { close(); }
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;

  // Collective over the survivors. From `erasable` on, zero must mean "not written yet": there,
  // whatever a lost holder wrote without acknowledgment is zeroed again.
  void open(std::size_t bytes, std::size_t erasable);
  // The same over `comm`, whose members have the numbers `ranks`. False on all after a failure.
  bool open(MPI_Comm comm, std::vector<int> ranks, std::size_t bytes, std::size_t erasable);
  void close();  // collective
  bool is_open() const { return win_ != MPI_WIN_NULL; }

  State state_of(int rank) const;
  bool is_healthy(int rank) const;
  // Whether one of its ranks is healthy, and answers now. A loss of power takes seconds to show.
  bool has_healthy_rank();

  // Runs `body` under the target's exclusive lock, again if a reclaim interrupts it.
  // True: its writes are saved and its reads are valid. False: the target is dead or silent.
  bool epoch(int target, const Body& body) { return mend(target, attempt(target, body), body); }
  // Runs `body(i)` on each of `targets` likewise, all at once. Returns the i of those that failed.
  std::vector<int> epochs(std::span<const int> targets, const std::function<void(int)>& body);

  // For a body. A fault in either is returned again by the unlock, so it is handled there.
  void put(const void* data, std::size_t bytes, std::size_t offset);
  void fetch_and_op(const std::int64_t* operand, std::int64_t* old, std::size_t offset, MPI_Op op);

  void clear(std::size_t offset, std::size_t bytes);  // of this rank's own memory
  // Sleeps, unless this rank's memory was written or some rank's state changed since the last call.
  void await(int nap_us);
  // The same, but it sleeps on until all of `origins` have written.
  void await(std::span<const int> origins, int nap_us);

  // This rank's own memory, valid in an epoch on itself.
  template <class T>
  T& at(std::size_t offset) const {
    return *reinterpret_cast<T*>(base_ + offset);
  }
  // A look without the lock, good only as a hint that an epoch is worth opening.
  std::int64_t peek(std::size_t offset) const { return at<volatile std::int64_t>(offset); }

 private:
  bool open(MPI_Comm comm, std::vector<int> ranks, std::size_t erasable,
            const std::function<int(MPI_Info)>& make);
  int attempt(int target, const Body& body, int (*unlock)(int, MPI_Win) = MPI_Win_unlock);
  bool mend(int target, int error, const Body& body);
  void repair();
  int index_of(int rank) const;  // -1 if it died before there was a window

  const char* name_;
  const Options& options_;
  std::size_t erasable_ = 0;
  MPI_Comm comm_ = MPI_COMM_NULL;
  LastingMemory memory_;  // of a group's window
  char* base_ = nullptr;
  MPI_Win win_ = MPI_WIN_NULL;
  std::vector<int> ranks_;  // the window's, as the world numbers them
  int target_ = -1;         // of the latest epoch, as the window does
  [[maybe_unused]] MPI_Count events_seen_ = 0;
  [[maybe_unused]] MPI_Count origins_seen_ = 0;
};

}  // namespace ensemble
