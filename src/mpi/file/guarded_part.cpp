#include "mpi/file/guarded_part.hpp"

#include <mpi-ext.h>

#include "mpi/file/lock_check.hpp"
#include "mpi/file/others_locks.hpp"
#include "mpi/file/turns.hpp"
#include "mpi/message/interlude.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::file {

GuardedPart::GuardedPart(std::shared_ptr<File> file, Access& access)
    : file_(std::move(file)),
      access_(access),
      bytes_(Survey::of(access.walk).span),
      guard_(std::in_place, access.storage, bytes_, Guard::Use::kFencedWrite, access.need,
             std::defer_lock),
      error_(*file_->comm),
      is_due_(!access.walk.done()),
      patience_(2 * timing::kAnswerWait) {}

void GuardedPart::begin() {
  schedule_with_callouts();
  port::await_safe_point();
}

void GuardedPart::give_up() {
  is_due_ = false;
  if (!is_trying_) guard_.reset();
}

void GuardedPart::write() {
  if (std::exchange(is_due_, false)) access_.run_unguarded();
}

// It waits for no file lock, and for answers only briefly.
void GuardedPart::advance() {
  if (!is_due_) return unschedule();
  if (!message::Interlude::may_begin()) return;
  const auto self = shared_from_this();
  const message::Interlude interlude;
  is_trying_ = true;
  error_.attempt([&] {
    if (guard_->try_and_park() && guard_->resume() && confirms_in_time()) write();
  });
  guard_->release();
  is_trying_ = false;
  if (!is_due_ || !error_.good()) give_up();
}

// A rank that must be asked may be out of the library, and wait there for this one.
bool GuardedPart::confirms_in_time() {
  const Time end = read_clock() + patience_;
  Confirmation own;
  OthersLocks others(*file_->comm->group);
  for (bool has_own = false; is_due_ && read_clock() < end; port::wait()) {
    has_own = has_own || own.test();
    if (others.test() && has_own) return true;
    advance_answers();
  }
  patience_ *= 2;
  return false;
}

void GuardedPart::finish_before_unlock() {
  if (!is_due_) return;
  error_.attempt([&] {
    while (const std::optional<Rank> stopped = write_unless_stopped()) {
      port::wait_until([&] {
        if (is_due_ && is_stopped(*stopped, patience_at(*file_->storage))) {
          throw Error(MPIX_ERR_UNREACHABLE,
                      "world rank {} may have lost a lock that guards {}, and does not answer",
                      *stopped, file_->name);
        }
        return !is_due_ || !is_stopped(*stopped, Patience::kBounded);
      });
    }
  });
  is_due_ = false;
}

// Returns the rank for which it has let go of the file. The routine goes on during these waits.
std::optional<Rank> GuardedPart::write_unless_stopped() {
  if (!is_due_) return std::nullopt;
  const Guard guard(*file_->storage, bytes_, Guard::Use::kFencedWrite, access_.need);
  refuse_if_replaced();
  const Group& group = *file_->comm->group;
  OthersLocks others(group);
  for (const Time began = read_clock(); is_due_ && !others.test(); port::wait()) {
    if (others.stopped() && must_let_go(group, began)) return others.stopped();
  }
  write();
  return std::nullopt;
}

}  // namespace tidelock::mpi::file
