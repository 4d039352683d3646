// An origin's side of its epochs on one target, one after another. It does no I/O and never waits:
// it takes calls, replies and news, and returns the records to send. The library and the simulator
// are its two hosts.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/gate/gate_user.hpp"
#include "wire/control.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol {

// Why an epoch is over.
enum class Failure : std::uint8_t {
  kNone,
  kTargetFailed,
  kUnreachable,
  kLockLost,
  kUnseenReport,
  kWindowRevoked,
};

// What a rank has heard that bears on one target.
struct Outlook {
  bool expelled = false;  // its own machine
  bool revoked = false;   // the window
  bool failed = false;    // the target
  wire::Reach reach = wire::Reach::kLive;
  std::uint32_t link_generation = 0;

  // What a new epoch would meet at once.
  Failure obstacle(wire::Mode mode) const;
};

class OriginEpoch {
 public:
  using Thread = std::uint64_t;

  // One call that completes operations, and what it covers.
  struct Call {
    wire::Purpose purpose{};
    wire::Ticket ticket = 0;
    std::uint64_t uses = 0;
    std::uint64_t written = 0;
    wire::ReportId repaired = 0;  // a flush retires the reports up to this one, if it succeeds
  };

  enum class Completion : std::uint8_t {
    kSuccess,
    kFailed,    // with failure()
    kRejected,  // the target found an operation to be outside the window
    kConfirm,   // send confirmation(), and then ask confirmed()
  };

  OriginEpoch(ContextId window, bool far) { lock_.window = window, lock_.far = far; }

  // Holds for the epochs that are announced from now on.
  void waive_question(bool waives) { lock_.waives_question = waives; }

  // The epoch is over at once if the target cannot be used.
  void open(wire::EpochId id, wire::Mode mode, bool direct, const Outlook& outlook);
  // Must precede every other record. An epoch that stays in a gate need never be announced.
  std::optional<wire::Lock> announce(bool has_gate);
  // Returns the release that the target needs, if any. The failure stays until the next epoch.
  std::optional<wire::Sync> close();
  // Whether closing it now, with no unlock, could leave an update half done.
  bool is_unfinished() const {
    return phase_ == Phase::kOpen && locks() && !failed() &&
           (lock_.mode == wire::Mode::kExclusive || has_unsaved_writes());
  }
  bool has_records_under_way() const {
    return !failed() && acked_ != issued_ && (uses_ > 0 || is_leaving());
  }
  // Gives such an epoch up, once it is announced. Comes before close().
  wire::Sync leave_without_unlock() {
    phase_ = Phase::kUnlocking;
    presence_ = Presence::kNone;
    return {id(), issued_, wire::Purpose::kLeaveWithoutUnlock};
  }
  // Ends the epoch as if its lock had been reclaimed. Unsaved writes leave a report.
  std::optional<wire::Sync> give_up();
  // Whether others may be waiting for the release.
  bool holds_up_others() const { return presence_ == Presence::kAnnounced; }

  bool is_open() const { return phase_ != Phase::kClosed; }
  bool is_leaving() const { return phase_ >= Phase::kUnlocking; }
  const wire::Lock& lock() const { return lock_; }
  wire::EpochId id() const { return lock_.epoch; }
  bool locks() const { return lock_.mode != wire::Mode::kActive; }
  bool granted() const { return acked_ > 0; }
  Failure failure() const { return failure_; }
  bool failed() const { return failure_ != Failure::kNone; }
  bool is_over() const { return failed() || phase_ == Phase::kUnlocked; }
  std::uint64_t rejected() const { return rejected_; }
  // Whether the target took the lock from this rank, because another waited.
  bool was_revoked() const { return cut_.has_value(); }
  // Whether the lock is known to have been reclaimed or abandoned, even if failure() is another.
  bool was_given_up(std::uint32_t link_generation) const {
    return cut_ || lock_.link_generation != link_generation;
  }

  // The program is being told of the failure, and so of the report that caused it.
  Failure tell();
  bool was_failure_told() const { return failure_told_; }
  // The thread has asked how this target fared.
  void hand_over(Thread thread);
  // Whether a call on all targets saved everything here before the lock was lost, and no call has
  // failed here since. The program must then not take those operations for failed, and redo them.
  bool was_saved_before_failing() const {
    return (failure_ == Failure::kLockLost || failure_ == Failure::kUnreachable) &&
           !failure_told_ && uses_ > 0 && saved_ == uses_ && swept_ == uses_;
  }
  void forget_failure() { failure_ = Failure::kNone, rejected_ = 0; }

  // Operations. Each counts as a use, even if it is refused.
  void use() { ++uses_; }
  bool was_used() const { return uses_ > 0; }
  void wrote() { written_ = ++uses_; }
  // `bytes` are sent or asked for now, and `planned` by the end of the call.
  bool has_ample_credit(std::size_t planned) const {
    return issued_ + planned <= std::min(credit_end(), synced_ + kSyncEvery);
  }
  bool should_ask_for_credit(std::size_t bytes, std::size_t planned) const;
  bool has_credit(std::size_t bytes) const { return issued_ + bytes <= credit_end(); }
  void spend(std::size_t bytes) { issued_ += bytes, ++uses_; }

  // Nothing is sent once the epoch is over, or its unlock has left.
  std::optional<wire::Sync> sync(wire::Purpose purpose, Thread thread = 0);
  // The call that waits for the last sync.
  Call call(wire::Purpose purpose) const { return {purpose, synced_, uses_, written_}; }
  bool has_acked(wire::Ticket ticket) const { return acked_ >= ticket; }
  bool has_reached(wire::Ticket ticket) const { return has_acked(ticket) || failed(); }
  // Once the call's ticket has been reached. Success of a flush is final: its writes are saved.
  Completion conclude(const Call& call, Thread thread);
  wire::Confirm confirmation(const Call& call) const { return {id(), call.ticket, call.repaired}; }
  // Once the rank has heard every Revoked that its engine had begun when the Confirm, which ends at
  // `position` in the outbox, was published. Returns whether the flush succeeds.
  bool confirmed(const Call& call, std::uint64_t position);
  // The thread has had the rejections from a flush of this target alone.
  void tell_rejections(Thread thread) { told(thread).rejected = rejected_; }

  // For the calls that complete all targets: whether one must complete this, and that one has.
  bool is_due(wire::Purpose purpose, Thread thread) {
    return uses_ > swept_ || ((uses_ > saved_ || rejected_ != 0) && is_owed(purpose, thread));
  }
  void sweep(const Call& call) { swept_ = std::max(swept_, call.uses); }

  // Gates. A step there must not overtake the epoch's records.
  bool may_use_gate() const {
    return phase_ == Phase::kOpen && !failed() && acked_ == issued_ && rejected_ == 0;
  }
  wire::EpochId id_in_gate() const { return locks() ? id() : GateUser::kLockless; }
  bool has_unsaved_writes() const { return written_ > saved_; }
  void granted_in_gate();
  // Returns whether the call has succeeded there. Otherwise it needs a sync.
  bool complete_in(GateUser& gate, wire::Purpose purpose) {
    if (!may_use_gate()) return false;
    if (purpose == wire::Purpose::kUnlock && locks()) return leave(gate);
    const bool saves = purpose == wire::Purpose::kFlush;
    if (!(saves && has_unsaved_writes() ? gate.save(id()) : gate.holds(id_in_gate()))) return false;
    if (saves) saved_ = uses_;
    return true;
  }
  // Gives up the seat, if the epoch has one and nothing under way. Comes before close().
  bool leave(GateUser& gate) {
    if (phase_ != Phase::kOpen || !locks() || acked_ != issued_) return false;
    if (failure_ == Failure::kLockLost) return false;  // on an expelled machine it passes to nobody
    const GateUser::Unlocked unlocked = gate.unlock(id());
    if (unlocked == GateUser::Unlocked::kNotHeld) return false;
    phase_ = Phase::kUnlocked;
    if (unlocked == GateUser::Unlocked::kKnownToEngine) presence_ = Presence::kAnnounced;
    return true;
  }

  // Reports.
  void counted(wire::ReportId newest);
  wire::ReportId counted() const { return counted_; }

  // Input, for an open epoch. Any of it may make failed() true.
  void hear(const wire::Ack& ack);
  void hear(const wire::Over& over);
  void hear(const wire::Revoked& revoked);
  std::optional<wire::Sync> hear(const Outlook& outlook);
  // The rank's intent is still overtaken, so a wait for a grant may be part of a deadlock. One that
  // lasts from one such notice to the next is given up.
  std::optional<wire::Sync> hear_overtaking();
  // The target ends the epoch, unless it has granted the lock by then.
  std::optional<wire::Sync> stop_waiting() const;

 private:
  // After the grant nothing is parked, so credit only bounds what engines buffer.
  static constexpr wire::Ticket kCredit = 2 << 20;
  static constexpr wire::Ticket kSyncEvery = 512 * 1024;

  enum class Phase : std::uint8_t {
    kClosed,
    kOpen,
    kSilenced,   // failed for a silence, and what comes of that may still change the failure
    kUnlocking,  // the unlock has left
    kUnlocked,   // and has succeeded, so later news comes too late to matter
  };

  // What the target's engine has of the epoch.
  enum class Presence : std::uint8_t {
    kNone,  // or nothing that a release should end
    kUnannounced,
    kAnnounced,
    kKept,  // its ranges, after the unlock
  };

  // How many uses and rejections there were when a thread was last told.
  struct Told {
    Thread thread = 0;
    std::uint64_t uses = 0;
    std::uint64_t rejected = 0;
  };

  wire::Ticket credit_end() const { return granted() ? acked_ + kCredit : wire::kEagerCredit; }
  bool is_owed(wire::Purpose purpose, Thread thread);
  Told& told(Thread thread);

  wire::Lock lock_;
  Phase phase_ = Phase::kClosed;
  Presence presence_ = Presence::kNone;
  Failure failure_ = Failure::kNone;
  bool failure_told_ = false;
  bool waited_when_overtaken_ = false;

  wire::Ticket issued_ = 0;
  wire::Ticket synced_ = 0;
  wire::Ticket acked_ = 0;

  // Each is a count of uses.
  std::uint64_t uses_ = 0;
  std::uint64_t written_ = 0;  // at the last write
  std::uint64_t saved_ = 0;    // that a successful flush has covered
  std::uint64_t swept_ = 0;    // that a call on all targets has answered for

  std::uint64_t rejected_ = 0;
  std::vector<Told> told_;
  std::optional<std::uint64_t> cut_;  // of a revocation
  wire::ReportId unseen_ = 0;
  wire::ReportId counted_ = 0;  // in this epoch
};

}  // namespace tidelock::protocol
