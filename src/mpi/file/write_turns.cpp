#include "mpi/file/write_turns.hpp"

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/share.hpp"
#include "mpi/file/turns.hpp"

namespace tidelock::mpi::file {
namespace {

using collective::Routine;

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
  bool is_due = false;  // a write
  bool has_lock = false;
};

void WriteTurns::advance() {
  if (must_let_go(*exchange_.comm().group, met_since_)) guard_->release();
}

Routine WriteTurns::meet(Meeting& meeting) {
  met_since_ = read_clock();
  schedule_with_callouts();
  co_await share(exchange_, meeting);
  unschedule();
  first_error_.add(meeting.first_error);
}

Routine WriteTurns::run(ByteSpan bytes, std::function<void()> write) {
  guard_.emplace(access_.storage, bytes, Guard::Use::kFencedWrite, access_.need, std::defer_lock);
  bool is_due = bytes.begin < bytes.end;
  for (int in_vain = 0;; nap(in_vain++)) {
    bool has_lock = false;
    first_error_.attempt([&] { has_lock = is_due && guard_->try_and_park(); });
    Meeting locked{first_error_, is_due, has_lock};
    co_await meet(locked);
    if (!first_error_.good() || !locked.is_due) break;
    if (!locked.has_lock) continue;
    in_vain = 0;

    first_error_.attempt(confirms_ ? refuse_if_replaced : refuse_if_known_replaced);
    Meeting confirmed{first_error_};
    co_await meet(confirmed);
    if (has_lock && guard_->resume()) {
      first_error_.attempt(write);
      is_due = false;
    }
    guard_->release();
  }
  guard_.reset();
}

}  // namespace tidelock::mpi::file
