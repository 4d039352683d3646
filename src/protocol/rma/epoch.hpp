// One origin's epoch, as its target sees it.
#pragma once

#include <boost/intrusive/list.hpp>

#include "base/buffer.hpp"
#include "protocol/gate/gatekeeper.hpp"
#include "protocol/rma/beginnings.hpp"
#include "protocol/rma/ledger.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {

struct Origin;
struct Target;

// Something leaves its list when it is destroyed, or by unlink().
using Hook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <class Item, Hook Item::*Member>
using ListOf = boost::intrusive::list<Item, boost::intrusive::member_hook<Item, Hook, Member>,
                                      boost::intrusive::constant_time_size<false>>;

// What one reader has lately put on its link.
struct Share {
  std::size_t bytes = 0;
  std::uint64_t place = 0;  // where in the link's stream those began
};

// Fencing: an operation is applied only if its origin and epoch id name an Epoch that is kHeld,
// and is not doomed.
struct Epoch {
  enum class State : std::uint8_t {
    kWaiting,
    kHeld,
    kRevoking,  // fenced; keeps the lock until the origin's engine says which flushes returned
    kRefused,   // fenced, but it can store directly, so it keeps the lock until it lets go
    kUnlocked,  // has no lock; keeps its ranges until the origin says whether the answer came
  };

  Hook at_target;  // among its waiters, its holders, or those that need no lock
  Hook as_held;    // granted, but its records wait
  Hook as_asked_again;
  Hook as_asked_for_overlap;
  Hook of_origin;  // or, once doomed, in the target's list of those

  Target* target = nullptr;
  Origin* from = nullptr;
  Rank origin = 0;
  wire::EpochId id = 0;
  wire::Mode mode{};
  bool direct = false;
  bool remote = false;
  bool far = false;  // and it has a lock
  State state = State::kWaiting;
  Cause cause{};          // of the revocation or the doom
  bool dying = false;     // its origin has failed, and its last Confirms may still come
  bool doomed = false;    // its origin is lost, and it is ended in a later slice
  bool in_doubt = false;  // and a Confirm may be lost too

  wire::ReportId seen = 0;
  wire::ReportId unseen = 0;  // a report that must be told before any operation is applied

  // Numbers of the comparisons of the target's digests, or 0: the first to begin after a count that
  // waits with it for the grant, and the one that its latest count had.
  std::uint64_t queued_comparison = 0;
  std::uint64_t comparison = 0;

  bool wants_seat = false;                 // in the target's gate
  std::size_t seat = Gatekeeper::kNobody;  // while it can act there
  Gatekeeper::Sight sight;                 // the last of that seat

  Source source = kOwnMachine;
  // These six are on the lease clock.
  Time arrived_by = kLongAgo;
  Time delivered_by = kLongAgo;   // its last record
  Time acted_by = kLongAgo;       // its rank had issued all its accesses so far
  Time wanted_at = kLongAgo;      // its machine had not given it up by then
  Time conflict_by = kLongAgo;    // of the other holder's write for which its next one waits
  Time held_since = Time::max();  // by a question about an overlapping window, its own or not
  bool asked = false;             // for a later `wanted_at`, while it waited
  bool waits_to_write = false;    // a write came before the grant
  Share share;

  Buffer parked;          // records that came before the grant, or are held back
  bool paged_in = false;  // for its next operation
  Writer writer;
  std::uint64_t rejected = 0;       // since the last sync
  std::uint32_t ever_rejected = 0;  // before that. It wraps, as Sync::excused does.
  bool rejecting = false;  // the rest of a call, once one of its fragments is outside the window

  bool answered = false;       // any sync of a shared lock
  bool applied = false;        // any operation
  bool arrived_whole = true;   // no record has come since then
  std::uint64_t delivery = 0;  // of its last record

  Time since{};  // waiting or held
  Time last_used{};
  Time last_served{};  // by work on its count, or by giving way: a use, but no sign of life
  bool named = false;  // as held for long

  void park(const wire::Record& request) {
    std::byte* place = parked.extend(wire::record_bytes(request.body.size()));
    std::ranges::copy(request.body, wire::start_record(place, request.header));
  }

  bool locks() const { return mode != wire::Mode::kActive; }
  // Of a question to its origin. An echo is one round trip old when it comes, and the next takes
  // another.
  bool is_overdue(Time lease_time) const { return wanted_at < lease_time - 2 * timing::kLease; }
  bool exclusive() const { return mode == wire::Mode::kExclusive; }
  bool seated() const { return seat != Gatekeeper::kNobody; }
  bool in_queue() const { return locks() && state != State::kUnlocked; }
};

// What a server knows of a rank that uses its targets.
struct Origin {
  ListOf<Epoch, &Epoch::of_origin> epochs;
  bool stopped = false;  // and not yet paused
  bool paused = false;
  bool ended = false;
  bool failed = false;                // even if its last records are still to come
  std::unique_ptr<LockEvent> fenced;  // its last loss, until it tries to go on
};

}  // namespace tidelock::protocol
