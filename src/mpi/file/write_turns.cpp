#include "mpi/file/write_turns.hpp"

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "mpi/file/share.hpp"
#include "mpi/file/turns.hpp"

namespace tidelock::mpi::file {
namespace {

using collective::Routine;

// Those that have locked their bytes in this turn. Never destroyed, as requests may outlive it.
auto& lockers = *new std::set<const WriteTurns*>;
auto& stuck_writes = *new std::set<const WriteTurns*>;

// The ranks wait by meeting again and again. The naps are short, since input may be waiting.
void nap(int meetings_in_vain) {
  std::this_thread::sleep_for(std::min<Time>(meetings_in_vain / 4 * 20us, 1ms));
}

}  // namespace

struct WriteTurns::Meeting {
  void add(const Meeting& lower) {
    first_error.add(lower.first_error);
    is_due |= lower.is_due;
    has_lock |= lower.has_lock;
  }

  FirstError first_error;
  bool is_due;  // a write, or a target's answer
  bool has_lock = false;
};

WriteTurns::~WriteTurns() { lockers.erase(this), stuck_writes.erase(this); }

// The order is the same at every rank, so the earliest call waits nowhere.
bool WriteTurns::is_first_of(const std::set<const WriteTurns*>& others) const {
  return std::ranges::none_of(others, [this](const WriteTurns* other) {
    return &other->access_.storage == &access_.storage &&
           other->exchange_.sequence() < exchange_.sequence();
  });
}

void WriteTurns::advance() {
  if (must_let_go(*exchange_.comm().group, met_since_)) guard_->release();
}

Routine WriteTurns::meet(Meeting& meeting) {
  meeting.first_error.add(unlock_error_);
  met_since_ = read_clock();
  schedule_with_callouts();
  co_await share(exchange_, meeting);
  unschedule();
  first_error_.add(meeting.first_error);
}

Routine WriteTurns::confirm() {
  std::optional<Confirmation> confirmation;
  first_error_.attempt([&] {
    if (!confirms_) return refuse_if_known_replaced();
    confirmation.emplace();
    if (may_wait_) confirmation->wait();
  });
  for (int in_vain = 0;; nap(in_vain++)) {
    first_error_.attempt([&] {
      if (confirmation && confirmation->test()) confirmation.reset();
    });
    Meeting meeting{first_error_, confirmation.has_value()};
    co_await meet(meeting);
    if (!first_error_.good() || !meeting.is_due) break;
  }
}

Routine WriteTurns::run(ByteSpan bytes, std::function<void()> write) {
  guard_.emplace(access_.storage, bytes, Guard::Use::kWrite,
                 std::max(access_.need, Guard::Need::kIfPossible), std::defer_lock,
                 exchange_.comm().context);
  bool is_due = bytes.begin < bytes.end;
  const auto use_lock = [&] {
    if (!guard_->resume()) return;
    first_error_.attempt(write);
    is_due = false;
  };
  const std::function<bool()> may_meet = [&] {
    return !is_due || is_first_of(lockers) || access_.storage.waiters > 0;
  };
  std::optional<Waiter> stuck;
  for (int in_vain = 0;; nap(in_vain++)) {
    co_await exchange_.until(may_meet);
    const bool tries = is_due && is_first_of(lockers);
    bool has_lock = false;
    first_error_.attempt([&] { has_lock = tries && guard_->try_and_park(); });
    if (has_lock || !tries) stuck.reset(), stuck_writes.erase(this);
    const bool has_failed = tries && !has_lock;
    // With nothing to confirm, no lock is kept while the program is outside the library.
    if (!anyone_confirms_ && std::exchange(has_lock, false)) {
      first_error_.attempt(refuse_if_known_replaced);
      use_lock();
    }
    has_lock = has_lock && is_first_of(stuck_writes);
    if (has_lock) {
      lockers.insert(this);
    } else {
      guard_->release();
    }
    Meeting meeting{first_error_, is_due, has_lock};
    co_await meet(meeting);
    if (!first_error_.good() || !meeting.is_due) break;
    if (!meeting.has_lock) {
      if (has_failed && is_due && !stuck) stuck.emplace(access_.storage), stuck_writes.insert(this);
      continue;
    }
    in_vain = 0;
    co_await confirm();
    if (has_lock) use_lock();
    guard_->release();
    lockers.erase(this);
  }
  lockers.erase(this), stuck_writes.erase(this);
  guard_.reset();
}

}  // namespace tidelock::mpi::file
