#include "protocol/origin/origin_epoch.hpp"

#include "base/invariant.hpp"

namespace tidelock::protocol {

using wire::Purpose;

Failure Outlook::obstacle(wire::Mode mode) const {
  if (expelled) return Failure::kUnreachable;  // the target may well be alive
  if (revoked) return Failure::kWindowRevoked;
  if (failed) return Failure::kTargetFailed;
  const bool rides_out = mode == wire::Mode::kActive && reach == wire::Reach::kUnreachable;
  return reach == wire::Reach::kLive || rides_out ? Failure::kNone : Failure::kUnreachable;
}

void OriginEpoch::open(wire::EpochId id, wire::Mode mode, bool direct, const Outlook& outlook) {
  invariant(phase_ == Phase::kClosed && id > lock_.epoch, "an epoch opens after the last closed");
  lock_.epoch = id;
  lock_.link_generation = outlook.link_generation;
  lock_.mode = mode;
  lock_.direct = direct;
  lock_.seating = wire::Seating::kNone;
  phase_ = Phase::kOpen;
  failure_ = outlook.obstacle(mode);
  failure_told_ = waited_when_overtaken_ = false;
  presence_ = failed() ? Presence::kNone : Presence::kUnannounced;
  issued_ = wire::record_bytes(sizeof(wire::Lock));
  synced_ = acked_ = 0;
  uses_ = written_ = saved_ = swept_ = rejected_ = 0;
  told_.clear();
  cut_.reset();
  unseen_ = counted_ = 0;
}

std::optional<wire::Lock> OriginEpoch::announce(bool has_gate) {
  if (presence_ != Presence::kUnannounced || failed() || is_leaving()) return std::nullopt;
  presence_ = Presence::kAnnounced;
  if (has_gate && locks())
    lock_.seating = granted() ? wire::Seating::kTaken : wire::Seating::kWanted;
  return lock_;
}

std::optional<wire::Sync> OriginEpoch::close() {
  phase_ = Phase::kClosed;
  const Presence was = std::exchange(presence_, Presence::kNone);
  if (was != Presence::kAnnounced && was != Presence::kKept) return std::nullopt;
  return wire::Sync{id(), issued_, Purpose::kRelease};
}

std::optional<wire::Sync> OriginEpoch::give_up() {
  if (failed() || phase_ != Phase::kOpen) return std::nullopt;
  failure_ = Failure::kLockLost;
  if (std::exchange(presence_, Presence::kNone) != Presence::kAnnounced) return std::nullopt;
  return wire::Sync{id(), issued_,
                    has_unsaved_writes() ? Purpose::kLeaveWithoutUnlock : Purpose::kRelease};
}

Failure OriginEpoch::tell() {
  failure_told_ = failed();
  if (phase_ == Phase::kSilenced) phase_ = Phase::kOpen;
  lock_.seen = std::max(lock_.seen, unseen_);
  return failure_;
}

OriginEpoch::Told& OriginEpoch::told(Thread thread) {
  const auto found = std::ranges::find(told_, thread, &Told::thread);
  return found != told_.end() ? *found : told_.emplace_back(Told{thread});
}

void OriginEpoch::hand_over(Thread thread) {
  if (rejected_ != 0) tell_rejections(thread);
  if (failed()) told(thread).uses = uses_;
}

// A long call asks for its grant first, so that the answer is back before the credit runs out.
bool OriginEpoch::should_ask_for_credit(std::size_t bytes, std::size_t planned) const {
  return (synced_ == 0 && issued_ + planned > wire::kEagerCredit) ||
         issued_ - synced_ >= kSyncEvery || (!has_credit(bytes) && synced_ == acked_);
}

std::optional<wire::Sync> OriginEpoch::sync(Purpose purpose, Thread thread) {
  if (phase_ != Phase::kOpen || failed()) return std::nullopt;
  invariant(presence_ == Presence::kAnnounced, "the target has heard of an epoch that syncs");
  if (purpose == Purpose::kUnlock) phase_ = Phase::kUnlocking;
  synced_ = issued_ += wire::record_bytes(sizeof(wire::Sync));
  const auto excused = rejected_ != 0 && purpose == Purpose::kFlush ? told(thread).rejected : 0;
  return wire::Sync{id(), synced_, purpose, static_cast<std::uint32_t>(excused)};
}

OriginEpoch::Completion OriginEpoch::conclude(const Call& call, Thread thread) {
  invariant(has_reached(call.ticket), "a call concludes after its answer");
  if (failed()) return Completion::kFailed;
  // An unlock excuses no rejection, and a flush after it shares its answer.
  const bool unlocks = call.purpose == Purpose::kUnlock || is_leaving();
  if (rejected_ != 0 && (unlocks || told(thread).rejected < rejected_)) {
    return Completion::kRejected;
  }
  if (call.purpose != Purpose::kFlush || phase_ == Phase::kUnlocked) return Completion::kSuccess;
  if (call.written > saved_ || call.repaired != 0) return Completion::kConfirm;
  saved_ = std::max(saved_, call.uses);
  return Completion::kSuccess;
}

// The rank can be stopped anywhere, and its lock reclaimed, with the acknowledgment in its hand.
// What decides is whether the Confirm was in the outbox when the engine took its cut.
bool OriginEpoch::confirmed(const Call& call, std::uint64_t position) {
  if (cut_ && position > *cut_) return false;
  saved_ = std::max(saved_, call.uses);
  return true;
}

bool OriginEpoch::is_owed(Purpose purpose, Thread thread) {
  if (purpose == Purpose::kUnlock || (uses_ > saved_ && !failed())) return true;
  return told(thread).rejected < rejected_ || (uses_ > saved_ && told(thread).uses < uses_);
}

void OriginEpoch::granted_in_gate() {
  invariant(presence_ == Presence::kUnannounced, "a gate grants what the engine was not asked for");
  synced_ = acked_ = issued_;
}

void OriginEpoch::counted(wire::ReportId newest) {
  counted_ = newest;
  lock_.seen = std::max(lock_.seen, newest);
}

void OriginEpoch::hear(const wire::Ack& ack) {
  if (failed()) return;
  invariant(ack.ticket > acked_ && ack.ticket <= synced_, "syncs are answered once, in order");
  acked_ = ack.ticket;
  rejected_ += ack.rejected;
  if (phase_ != Phase::kUnlocking || acked_ != synced_) return;
  phase_ = Phase::kUnlocked;
  presence_ = ack.kept != 0 ? Presence::kKept : Presence::kNone;
}

void OriginEpoch::hear(const wire::Over& over) {
  if (failed() || phase_ == Phase::kUnlocked) return;
  // A lock that permits direct stores stays until its holder lets go, even when it is refused.
  if (lock_.direct == 0 || over.ending != wire::Ending::kUnseenReport) presence_ = Presence::kNone;
  switch (over.ending) {
    case wire::Ending::kWindowFreed:  // alone, so its owner has lost the majority
    case wire::Ending::kUnreachable:
      failure_ = Failure::kUnreachable;
      break;
    case wire::Ending::kLockLost:
      failure_ = Failure::kLockLost;
      break;
    case wire::Ending::kUnseenReport:
      failure_ = Failure::kUnseenReport;
      unseen_ = over.newest;
      break;
  }
}

void OriginEpoch::hear(const wire::Revoked& revoked) {
  cut_ = revoked.cut;
  if (phase_ == Phase::kUnlocked) return;
  presence_ = Presence::kNone;
  if (!failed()) failure_ = Failure::kLockLost;
}

std::optional<wire::Sync> OriginEpoch::hear(const Outlook& outlook) {
  const Failure obstacle = outlook.obstacle(lock_.mode);
  // If the silence came and went before the program looked, what it needs to know is the outcome.
  if (phase_ == Phase::kSilenced) {
    failure_ = outlook.expelled || obstacle == Failure::kNone ? Failure::kLockLost : obstacle;
  }
  if (failed() || phase_ == Phase::kUnlocked) return std::nullopt;
  // An unlock that has left may have been applied, and then no lock was reclaimed.
  const bool unanswered = locks() && lock_.far != 0 && phase_ == Phase::kUnlocking;
  if (locks() && outlook.expelled) {
    failure_ = unanswered ? Failure::kUnreachable : Failure::kLockLost;
    return std::nullopt;
  }
  // An abandoned epoch must be reclaimed, with a report, and not released.
  const bool abandoned = locks() && lock_.link_generation != outlook.link_generation;
  failure_ = abandoned && obstacle == Failure::kNone ? Failure::kUnreachable : obstacle;
  if (abandoned || obstacle == Failure::kTargetFailed) presence_ = Presence::kNone;
  if (abandoned && phase_ == Phase::kOpen) phase_ = Phase::kSilenced;
  if (abandoned && unanswered) return wire::Sync{id(), issued_, Purpose::kAbandon};
  return std::nullopt;
}

std::optional<wire::Sync> OriginEpoch::hear_overtaking() {
  const auto sync = stop_waiting();
  return sync && std::exchange(waited_when_overtaken_, true) ? sync : std::nullopt;
}

std::optional<wire::Sync> OriginEpoch::stop_waiting() const {
  if (granted() || failed() || presence_ != Presence::kAnnounced) return std::nullopt;
  return wire::Sync{id(), issued_, Purpose::kStopWaiting};
}

}  // namespace tidelock::protocol
