// Locks, transfers, and the repair of what a lost holder left half written.
#include "recovery/window.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {

int checked(int error) {
#ifdef TIDELOCK
  for (const int fault : {MPIX_ERR_PROC_FAILED, MPIX_ERR_PROC_FAILED_PENDING, MPIX_ERR_REVOKED,
                          MPIX_ERR_UNREACHABLE, MPIX_ERR_LOCK_LOST, MPIX_ERR_LOCK_RECLAIMED}) {
    if (error == fault) return error;
  }
#endif
  if (error == MPI_SUCCESS) return error;
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(error, text, &length);
  fmt::print(stderr, "rank {}: {}\n", world_rank(), text);
  return MPI_Abort(MPI_COMM_WORLD, 1);
}

void leave_job() {
  fmt::print(stderr, "rank {} stops: its machine is no longer part of the job\n", world_rank());
  std::exit(0);
}

Window::Window(const char* name, std::size_t bytes, std::size_t erasable)
    : name_(name), bytes_(bytes), erasable_(erasable) {
  const auto size = static_cast<MPI_Aint>((bytes + 63) / 64 * 64);
  MPI_Win_allocate(size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base_, &win_);
  MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
  epoch(world_rank(), [&] { std::memset(base_, 0, bytes); });
  MPI_Barrier(MPI_COMM_WORLD);
}

Window::~Window() { MPI_Win_free(&win_); }

int Window::lock(int target) {
  target_ = target;
  return checked(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win_));
}

void Window::put(const void* data, std::size_t bytes, std::size_t offset) {
  const auto count = static_cast<int>(bytes);
  checked(MPI_Put(data, count, MPI_BYTE, target_, MPI_Aint(offset), count, MPI_BYTE, win_));
}

void Window::get(void* data, std::size_t bytes, std::size_t offset) {
  const auto count = static_cast<int>(bytes);
  checked(MPI_Get(data, count, MPI_BYTE, target_, MPI_Aint(offset), count, MPI_BYTE, win_));
}

void Window::fetch_and_op(const std::int64_t* operand, std::int64_t* old, std::size_t offset,
                          MPI_Op op) {
  checked(MPI_Fetch_and_op(operand, old, MPI_INT64_T, target_, MPI_Aint(offset), op, win_));
}

bool Window::flush() { return checked(MPI_Win_flush(target_, win_)) == MPI_SUCCESS; }

#ifdef TIDELOCK

// Whether the epoch that ended in `error` is worth running again.
bool Window::recover(int error) {
  // A lost lock leaves a report too, so both errors call for a repair.
  while (error == MPIX_ERR_LOCK_RECLAIMED || error == MPIX_ERR_LOCK_LOST) error = repair();
  if (error != MPI_SUCCESS && target_ == world_rank()) leave_job();
  return error == MPI_SUCCESS;
}

int Window::repair() {
  if (const int error = lock(target_)) return error;
  int reports = 0;
  if (checked(MPIX_Win_reclaim_count(win_, target_, &reports)) == MPI_SUCCESS && reports > 0) {
    for (int report = 0; report < reports; ++report) erase_unacknowledged(report);
    faults::at(faults::kRepair);
    checked(MPIX_Win_repaired(win_, target_));
  }
  return checked(MPI_Win_unlock(target_, win_));
}

void Window::erase_unacknowledged(int report) {
  int origin = 0;
  int cause = 0;
  MPI_Count count = 0;
  checked(MPIX_Win_reclaim_info(win_, target_, report, &origin, &cause, &count));
  std::vector<MPI_Aint> offsets(count);
  std::vector<MPI_Aint> lengths(count);
  std::vector<int> flags(count);
  checked(MPIX_Win_reclaim_ranges(win_, target_, report, count, offsets.data(), lengths.data(),
                                  flags.data()));
  std::size_t erased = 0;
  for (MPI_Count i = 0; i < count; ++i) {
    const auto begin = std::max<std::size_t>(offsets[i], erasable_);
    const std::size_t end = offsets[i] + lengths[i];
    if (flags[i] != 0 || begin >= end) continue;  // only an unflagged range is safe to roll back
    const std::vector<char> zeros(end - begin);
    put(zeros.data(), zeros.size(), begin);
    flush();
    erased += zeros.size();
  }
  events::reclaimed(name_, target_, origin, cause, erased);
}

#else

bool Window::recover(int) { return false; }

#endif

}  // namespace ensemble
