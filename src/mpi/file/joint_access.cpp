#include "mpi/file/joint_access.hpp"

#include <thread>

#include "mpi/file/merge.hpp"
#include "mpi/file/share.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::file {
namespace {

using collective::Exchange;
using collective::Routine;

// Merging copies each byte about this often, and costs each rank as much again as reading so many.
constexpr std::int64_t kCopiesInMerge = 3;
constexpr std::int64_t kBytesPerMerge = 128 << 10;

// What all ranks must know to choose the same way.
struct CommonFacts {
  void add(const CommonFacts& lower) {
    survey.add(lower.survey);
    hints = lower.hints;
    unmerged |= lower.unmerged;
    refused |= lower.refused;
    writers += lower.writers;
    active += lower.active;
    least = std::min(least, lower.least);
    most = std::max(most, lower.most);
    locks_late |= lower.locks_late;
    has_guarded_part |= lower.has_guarded_part;
    has_unguarded_part |= lower.has_unguarded_part;
  }

  // Nothing says which rank's lock on a window guards which bytes, so each guards all.
  bool needs_turns() const { return writers > 0 && is_confirmed(most); }
  // Whether a rank may have come before the grant of a lock that it relies on. One that has a lock
  // may rely on another's too. Turns, if there are any, make it wait.
  bool has_guests(int ranks) const {
    return most != Hold::kNone && ranks > 1 && (least == Hold::kNone || !needs_turns());
  }

  bool favours_merging(int ranks) const {
    if (!hints.merges || unmerged || !survey.ascends || active < 2) return false;
    if (writers > 0) return survey.bytes / survey.blocks < hints.chunk_bytes / 4;
    return survey.bytes_with_gaps > kCopiesInMerge * survey.bytes + ranks * kBytesPerMerge;
  }

  Survey survey;
  Hints hints;
  Hold least;
  Hold most;
  bool locks_late = false;
  bool has_guarded_part = false;
  bool has_unguarded_part = false;  // that is not empty
  bool unmerged = false;
  bool refused = false;
  int writers = 0;
  int active = 0;  // ranks that have any bytes
};

struct Anyone {
  void add(const Anyone& lower) { waits |= lower.waits, has_failed |= lower.has_failed; }

  bool waits;
  bool has_failed = false;
};

// A failed exchange destroys its routine, even while the program is in some other call.
struct EarlyExit {
  ~EarlyExit() {
    if (early) file.end_merges();
    if (part != nullptr) part->give_up();
  }

  File& file;
  GuardedPart* part;
  bool early = true;
};

}  // namespace

JointAccess::JointAccess(File& file, const Operands& operands)
    : file_(file.shared_from_this()), first_error_(*file.comm) {
  first_error_.attempt([&] {
    // If one rank has been replaced, none is to write.
    if (operands.direction == Direction::kWrite) refuse_if_replaced();
    access_.emplace(file, operands);
  });
}

JointAccess::~JointAccess() {
  if (part_) part_->give_up();
}

void JointAccess::place(const std::function<MPI_Offset()>& find) {
  first_error_.attempt([&] {
    access_->place_at(find());
    unmerged_ = file_->atomic || file_->is_copy;
    if (access_->direction == Direction::kRead && !unmerged_ && !access_->walk.done()) {
      uncut_ = access_->walk;
      end_with_file();
    }
  });
}

// A merger could not tell this rank where the file ends without a message more.
void JointAccess::end_with_file() {
  const std::int64_t size = file_->size_now();
  unmerged_ = size == 0;  // as a device says, whatever it holds
  access_->walk = *uncut_;
  if (size > 0) access_->walk.stop_at(size);
}

void JointAccess::await_earlier_holders() {
  if (uncut_) access_->walk = *uncut_;
  access_->await_earlier_holders();
  if (uncut_) end_with_file();
}

// A nonblocking call may not wait, so its ranks meet until each has found its bytes free.
Routine JointAccess::once_free(Exchange& exchange, std::function<void()> action) {
  Guard guard(access_->storage, Survey::of(uncut_.value_or(access_->walk)).span, access_->use,
              std::max(access_->need, Guard::Need::kIfPossible), std::defer_lock);
  for (bool is_free = false;; std::this_thread::sleep_for(200us)) {
    first_error_.attempt([&] {
      if (is_free || !guard.try_and_park() || !guard.resume()) return;
      is_free = true;
      action();
    });
    guard.release();
    Anyone anyone{!is_free && first_error_.good()};
    co_await share(exchange, anyone);
    if (!anyone.waits) break;
  }
}

void JointAccess::begin_nonblocking() {
  may_wait_ = false;
  locks_late_ = access_ && access_->takes_locks();
  if (!first_error_.good() || access_->direction != Direction::kWrite || hold_ == Hold::kNone)
    return;
  part_ = std::make_shared<GuardedPart>(file_, *access_);
  if (!tie_to_locks(part_)) return part_.reset();
  if (file_->comm->size() == 1) part_->finish_before_unlock();  // all have come
}

// Such a rank may rely on another's lock, which may be gone by now.
void JointAccess::refuse_unguarded_parts() {
  access_->storage.throw_aloud(
      Error(MPI_ERR_UNSUPPORTED_OPERATION,
            "one rank's lock on a window cannot guard another's part of a nonblocking "
            "collective write; use the blocking call for {}",
            file_->name));
}

// The ranks meet until each has written, or one has failed.
Routine JointAccess::write_guarded_parts(Exchange& exchange) {
  constexpr int kQuickMeetings = 4;
  if (part_) part_->begin();
  for (int meetings = 0;; ++meetings) {
    if (meetings >= kQuickMeetings) std::this_thread::sleep_for(200us);
    if (part_) first_error_.add(part_->error());
    Anyone anyone{part_ && part_->is_due(), !first_error_.good()};
    co_await share(exchange, anyone);
    if (!anyone.waits || anyone.has_failed) break;
  }
}

Routine JointAccess::run(Exchange& exchange) {
  EarlyExit departure{*file_, part_.get()};
  Routine routine = transfer(exchange);
  co_await routine;
  departure.early = false;
}

Routine JointAccess::transfer(Exchange& exchange) {
  const int ranks = file_->comm->size();
  const auto own_outlook = [&] {
    CommonFacts own{.hints = file_->hints,
                    .least = hold_,
                    .most = hold_,
                    .locks_late = locks_late_,
                    .has_guarded_part = part_ != nullptr,
                    .unmerged = unmerged_ || locks_late_};
    if (first_error_.good()) {
      own.survey = Survey::of(access_->walk);
      own.writers = access_->direction == Direction::kWrite ? 1 : 0;
      own.active = access_->walk.done() ? 0 : 1;
      own.has_unguarded_part = !part_ && own.active != 0;
    }
    return own;
  };
  CommonFacts all = own_outlook();
  all.refused = !first_error_.good();
  co_await share(exchange, all);
  const bool looks_again = !all.refused && all.has_guests(ranks);
  if (looks_again && all.locks_late) {
    // Each rank waits for its own bytes below. The size would take a lock, for which none may wait.
    if (uncut_) access_->walk = *uncut_;
  } else if (looks_again && (may_wait_ || all.writers == 0)) {
    if (may_wait_) {
      first_error_.attempt([&] { await_earlier_holders(); });
    } else {
      Routine wait = once_free(exchange, [] {});
      co_await wait;
      if (uncut_) first_error_.attempt([&] { end_with_file(); });
    }
    all = own_outlook();
    all.refused = !first_error_.good();
    co_await share(exchange, all);
  }
  WriteTurns turns(exchange, *access_, first_error_, is_confirmed(hold_));
  if (!all.refused && all.writers % ranks != 0) {
    first_error_.note(Error(MPI_ERR_NOT_SAME, "some ranks read while others write"));
  } else if (!all.refused && all.has_guarded_part && all.has_unguarded_part) {
    first_error_.attempt([&] { refuse_unguarded_parts(); });
  } else if (!all.refused && all.has_guarded_part) {
    Routine parts = write_guarded_parts(exchange);
    co_await parts;
  } else if (!all.refused && all.favours_merging(ranks)) {
    Merge merge(exchange, *file_, *access_, all.hints, all.survey.span, first_error_);
    entrusted_ = all.writers > 0;
    co_await merge.run(all.needs_turns() ? &turns : nullptr);
  } else if (!all.refused && all.needs_turns()) {
    Routine part = turns.run(Survey::of(access_->walk).span, [&] { access_->run_unguarded(); });
    co_await part;
  } else if (!all.refused) {
    if (all.locks_late) {
      Routine part = once_free(exchange, [&] {
        if (all.writers > 0) refuse_if_known_replaced();
        access_->run_unguarded();
      });
      co_await part;
    } else {
      first_error_.attempt([&] { access_->run_alone(); });
    }
    // No reader's result depends on another's, but a holder must not unlock before all have read.
    if (all.writers == 0 && all.most == Hold::kNone) co_return;
  }
  if (part_) part_->give_up();
  co_await share(exchange, first_error_);
  // A rank that failed before this point waits for everybody's end_merges(), so none may succeed.
  if (std::exchange(entrusted_, false)) co_await share(exchange, first_error_);
}

std::int64_t JointAccess::finish() {
  first_error_.throw_if_bad(*file_->comm);
  return access_->payload.finish();
}

}  // namespace tidelock::mpi::file
