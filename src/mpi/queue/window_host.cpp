#include "mpi/queue/window_host.hpp"

#include <mpi-ext.h>

#include <boost/scope_exit.hpp>
#include <thread>

#include "mpi/binding/api.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/python_owner.hpp"
#include "mpi/port/threads.hpp"
#include "mpi/queue/standings.hpp"
#include "mpi/rma/mirrored.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::queue {
namespace {

using protocol::queue::Epoch;
using protocol::queue::Header;
using protocol::queue::Masks;
using protocol::queue::Operation;

constexpr int kTarget = 0;

constexpr Time kFirstPause = 250us;
constexpr Time kLongestPause = 50ms;
constexpr Time kPauseForEachRival = 100us;  // so all of them poll 10,000 times a second at most
constexpr Time kLongestDeafness = 10ms;

MPI_Op operator_of(Operation::Kind kind) {
  using enum Operation::Kind;
  return kind == kAdd   ? MPI_SUM
         : kind == kOr  ? MPI_BOR
         : kind == kAnd ? MPI_BAND
         : kind == kMax ? MPI_MAX
                        : MPI_REPLACE;
}

}  // namespace

void back_off(int round, std::int64_t rivals) {
  const Time longest = std::max(kLongestPause, rivals * kPauseForEachRival);
  sleep_until(read_clock() + std::min(longest, kFirstPause * (1 << std::min(round, 20))));
}

void sleep_until(Time end) {
  for (Time now = read_clock(); now < end; now = read_clock()) {
    if (port::poll()) continue;
    const port::Absence absence;
    const port::Resting resting;
    std::this_thread::sleep_for(std::min(end - now, kLongestDeafness));
  }
  port::poll();
}

WindowHost::WindowHost(std::string name, std::optional<std::int64_t> bytes_if_new)
    : name_(std::move(name)), win_(find_or_make(bytes_if_new)) {}

MPI_Win WindowHost::find_or_make(std::optional<std::int64_t> bytes_if_new) const {
  MPI_Win win = open(sizeof(Header), false);
  if (win == MPI_WIN_NULL && bytes_if_new) win = open(*bytes_if_new, true);
  if (win == MPI_WIN_NULL) throw Error(MPI_ERR_ARG, "there is no queue '{}'", name_);
  return win;
}

MPI_Win WindowHost::open(std::int64_t bytes, bool may_make) const try {
  return rma::open_mirrored(name_, bytes, 1, {}, wire::MirrorUse::kQueue,
                            may_make ? wire::MirrorTask::kOpen : wire::MirrorTask::kFind);
} catch (const Error& error) {
  while (error.error_class() == MPIX_ERR_PROC_FAILED) port::wait();  // its loss ends the job
  if (error.error_class() != MPIX_ERR_NO_CHECKPOINT) throw;
  return MPI_WIN_NULL;
}

Rank WindowHost::number() const { return *rma::windows.get(win_).mirror; }

void WindowHost::check_news() {
  if (port::lost(number())) throw_for_absence();
}

// Only a lost queue cannot be looked for.
void WindowHost::throw_for_absence() const {
  if (MPI_Win successor = open(0, false); successor != MPI_WIN_NULL) api::Win_free(&successor);
  throw Dropped{};
}

void WindowHost::close() {
  if (win_ != MPI_WIN_NULL) api::Win_free(&win_);
}

// Every handle reaches what any has grown.
void WindowHost::grow(std::int64_t bytes) {
  if (bytes <= rma::windows.get(win_).size) return;
  MPI_Win larger = open(bytes, false);
  if (larger == MPI_WIN_NULL) throw Dropped{};
  api::Win_free(&larger);
}

bool WindowHost::run(const Epoch& epoch) {
  return try_locked([&] {
    for (const Operation& operation : epoch) issue(operation);
  });
}

bool WindowHost::revise(const std::function<Epoch(const Header&)>& plan) {
  Header header;
  Epoch epoch;
  return try_locked([&] {
    issue(protocol::queue::get(0, header));
    api::Win_flush(kTarget, win_);
    epoch = plan(header);
    for (const Operation& operation : epoch) issue(operation);
  });
}

bool WindowHost::try_locked(const std::function<void()>& body) {
  // Or each read would search Python's objects for its buffer, as if mpi4py had made it.
  port::python::caller = nullptr;
  const auto run_epoch = [&](const std::function<void()>& inside) {
    api::Win_lock(MPI_LOCK_EXCLUSIVE, kTarget, 0, win_);
    try {
      inside();
    } catch (...) {
      std::optional<Error> repeated;
      attempt(repeated, [&] { api::Win_unlock(kTarget, win_); });
      throw;
    }
    api::Win_unlock(kTarget, win_);
  };
  std::optional<Error> error;
  attempt(error, [&] { run_epoch(body); });
  if (!error) return true;
  // The logic goes on from whatever a lost holder wrote, so its report need only be retired.
  if (error->error_class() == MPIX_ERR_LOCK_RECLAIMED) {
    error.reset();
    attempt(error, [&] {
      run_epoch([&] {
        int reports = 0;
        api::Win_reclaim_count(win_, kTarget, &reports);
        if (reports > 0) api::Win_repaired(win_, kTarget);
      });
    });
  }
  const int code = error ? error->error_class() : MPIX_ERR_LOCK_RECLAIMED;
  if (code == MPIX_ERR_LOCK_RECLAIMED || code == MPIX_ERR_LOCK_LOST) return false;
  if (code != MPIX_ERR_PROC_FAILED) throw Error(code, "queue '{}': {}", name_, error->message());
  throw_for_absence();
}

void WindowHost::issue(const Operation& operation) {
  using enum Operation::Kind;
  const auto& [kind, offset, words, out, in, stride] = operation;
  const MPI_Count bytes = std::ssize(kind == kPut ? in : out);
  if (kind == kGet && stride != 0 && bytes > 0) {
    MPI_Datatype masks = MPI_DATATYPE_NULL;
    api::Type_create_hvector(bytes / MPI_Count{sizeof(Masks)}, sizeof(Masks), stride, MPI_BYTE,
                             &masks);
    api::Type_commit(&masks);
    BOOST_SCOPE_EXIT_ALL(&masks) { api::Type_free(&masks); };
    api::Get(out.data(), bytes, MPI_BYTE, kTarget, offset, 1, masks, win_);
  } else if (kind == kGet) {
    if (bytes > 0) api::Get(out.data(), bytes, MPI_BYTE, kTarget, offset, bytes, MPI_BYTE, win_);
  } else if (kind == kPut) {
    if (bytes > 0) api::Put(in.data(), bytes, MPI_BYTE, kTarget, offset, bytes, MPI_BYTE, win_);
  } else if (kind == kSwapIf) {
    api::Compare_and_swap(words.data(), &words[1], out.data(), MPI_UINT64_T, kTarget, offset, win_);
  } else if (!out.empty()) {
    api::Fetch_and_op(words.data(), out.data(), MPI_UINT64_T, kTarget, offset, operator_of(kind),
                      win_);
  } else if (!words.empty()) {
    api::Accumulate(words.data(), std::ssize(words), MPI_UINT64_T, kTarget, offset,
                    std::ssize(words), MPI_UINT64_T, operator_of(kind), win_);
  }
}

protocol::queue::Standing WindowHost::standing(Rank rank) { return standing_of(rank); }

std::optional<protocol::queue::Word> WindowHost::losses() { return queue::losses(); }

}  // namespace tidelock::mpi::queue
