// Locks, transfers, and the repair of what a lost holder left half written.
#include "recovery/window.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <thread>

#include "faults.hpp"
#include "report/events.hpp"

namespace ensemble {
namespace {

LongestCalls longest;

class Stopwatch {
 public:
  explicit Stopwatch(double& record) : record_(record) {}
  ~Stopwatch() { record_ = std::max(record_, now() - started_); }

 private:
  double& record_;
  const double started_ = now();
};

}  // namespace

void LongestCalls::add(const LongestCalls& other) {
  epoch = std::max(epoch, other.epoch);
  creation = std::max(creation, other.creation);
}

const LongestCalls& longest_calls() { return longest; }

void Window::open(std::size_t bytes, std::size_t erasable) {
  together([&] {
    close();
    faults::at(faults::kStart);
    return open(survivors(), members_of(survivors()), erasable, [&](MPI_Info info) {
      const auto size = static_cast<MPI_Aint>((bytes + 63) / 64 * 64);
      return MPI_Win_allocate(size, 1, info, survivors(), &base_, &win_);
    });
  });
}

bool Window::open(MPI_Comm comm, std::vector<int> ranks, std::size_t bytes, std::size_t erasable) {
  return open(comm, std::move(ranks), erasable, [&](MPI_Info info) {
    const int error = memory_.create_window(bytes, info, comm, win_);
    base_ = memory_.as<char>();
    return error;
  });
}

bool Window::open(MPI_Comm comm, std::vector<int> ranks, std::size_t erasable,
                  const std::function<int(MPI_Info)>& make) {
  const Stopwatch watch(longest.creation);
  // This program hears of failures only from MPI, and never nests locks.
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  if (!options_.outside_news) MPI_Info_set(info, "mpix_assert_no_outside_news", "true");
  MPI_Info_set(info, "mpix_assert_independent_epochs", "true");
  const int error = make(info);
  MPI_Info_free(&info);
  if (checked(error)) return false;
  MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
  comm_ = comm;
  ranks_ = std::move(ranks);
  erasable_ = erasable;
  events_seen_ = origins_seen_ = 0;
  return true;
}

void Window::close() {
  if (is_open()) MPI_Win_free(&win_);
}

// Only a group's numbers can be out of order.
int Window::index_of(int rank) const {
  return std::ssize(ranks_) <= kMaxGroup ? index_in(ranks_, rank) : index_in_sorted(ranks_, rank);
}

State Window::state_of(int rank) const {
  if (rank == world_rank()) return State::kLive;
  const int index = index_of(rank);
  return index < 0 ? State::kFailed : ensemble::state_of(comm_, index);
}

bool Window::is_healthy(int rank) const {
  const int index = index_of(rank);
  return index >= 0 && health_of(comm_, index) == Health::kGood;
}

bool Window::has_healthy_rank() {
  const auto answers = [&](int rank) {
    return state_of(rank) == State::kLive && is_healthy(rank) && epoch(rank, [] {});
  };
  return is_healthy(world_rank()) || std::ranges::any_of(ranks_, answers);
}

int Window::attempt(int target, const Body& body, int (*unlock)(int, MPI_Win)) {
  const Stopwatch watch(longest.epoch);
  target_ = index_of(target);
  if (target_ < 0) return MPI_ERR_RANK;
  if (const int error = checked(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target_, 0, win_))) return error;
  body();
  return checked(unlock(target_, win_));
}

void Window::put(const void* data, std::size_t bytes, std::size_t offset) {
  const auto count = static_cast<int>(bytes);
  checked(MPI_Put(data, count, MPI_BYTE, target_, MPI_Aint(offset), count, MPI_BYTE, win_));
}

void Window::fetch_and_op(const std::int64_t* operand, std::int64_t* old, std::size_t offset,
                          MPI_Op op) {
  checked(MPI_Fetch_and_op(operand, old, MPI_INT64_T, target_, MPI_Aint(offset), op, win_));
}

void Window::clear(std::size_t offset, std::size_t bytes) {
  epoch(world_rank(), [&] { std::memset(base_ + offset, 0, bytes); });
}

#ifdef TIDELOCK

std::vector<int> Window::epochs(std::span<const int> targets,
                                const std::function<void(int)>& body) {
  const auto begin_unlock = [](int target, MPI_Win win) {
    checked(MPIX_Win_unlock_begin(target, win));
    return int{MPI_SUCCESS};  // the unlock has the result
  };
  const Stopwatch watch(longest.epoch);
  std::vector<int> errors;
  for (int i = 0; i < std::ssize(targets); ++i)
    errors.push_back(attempt(targets[i], std::bind_front(body, i), begin_unlock));
  await({}, 0);  // one sleep for all the answers
  for (int i = 0; i < std::ssize(targets); ++i) {
    if (!errors[i]) errors[i] = checked(MPI_Win_unlock(index_of(targets[i]), win_));
  }
  std::vector<int> failed;
  for (int i = 0; i < std::ssize(targets); ++i) {
    if (errors[i] && !mend(targets[i], errors[i], std::bind_front(body, i))) failed.push_back(i);
  }
  return failed;
}

// A lost lock leaves a report too, so both errors call for a repair.
bool Window::mend(int target, int error, const Body& body) {
  while (error == MPIX_ERR_LOCK_RECLAIMED || error == MPIX_ERR_LOCK_LOST) {
    error = attempt(target, [&] { repair(); });
    if (!error) error = attempt(target, body);
  }
  if (error && target == world_rank()) leave_job();
  return !error;
}

void Window::repair() {
  int reports = 0;
  if (checked(MPIX_Win_reclaim_count(win_, target_, &reports)) || reports == 0) return;
  for (int report = 0; report < reports; ++report) {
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
      checked(MPI_Win_flush(target_, win_));
      erased += zeros.size();
    }
    events::reclaimed(name_, ranks_[target_], ranks_[origin], cause, erased);
  }
  faults::at(faults::kRepair);
  checked(MPIX_Win_repaired(win_, target_));
}

void Window::await(int) {
  if (checked(MPIX_Win_await(win_, &events_seen_))) leave_job();
}

// The caller finds out for itself who has failed.
void Window::await(std::span<const int> origins, int) {
  std::array<int, kMaxGroup> indices{};
  std::ranges::transform(origins, indices.begin(), [&](int rank) { return index_of(rank); });
  const auto count = static_cast<int>(origins.size());
  const int error = checked(MPIX_Win_await_origins(win_, count, indices.data(), &origins_seen_));
  if (error && error != MPIX_ERR_PROC_FAILED) leave_job();
}

#else

// A rank that held two locks could deadlock, so each epoch ends before the next begins.
std::vector<int> Window::epochs(std::span<const int> targets,
                                const std::function<void(int)>& body) {
  for (int i = 0; i < std::ssize(targets); ++i) epoch(targets[i], std::bind_front(body, i));
  return {};
}

bool Window::mend(int, int, const Body&) { return true; }

void Window::await(std::span<const int>, int nap_us) { await(nap_us); }

// Another MPI can only poll. The probe lets one without a progress engine serve this rank's window.
void Window::await(int nap_us) {
  int found = 0;
  MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
  if (nap_us == 0) return std::this_thread::yield();
  std::this_thread::sleep_for(std::chrono::microseconds(nap_us));
}

#endif

}  // namespace ensemble
