// One local rank's part of one window.
#pragma once

#include <boost/container/flat_map.hpp>
#include <list>
#include <memory>
#include <set>

#include "protocol/rma/bounds.hpp"
#include "protocol/rma/digests.hpp"
#include "protocol/rma/lock_queue.hpp"
#include "protocol/rma/memory.hpp"
#include "protocol/rma/shared_writes.hpp"

namespace tidelock::protocol {

// A question about reports whose answer is not yet complete.
struct Answer {
  Rank origin = 0;
  wire::Query query;
  std::uint64_t comparison = 0;               // of all digests, which must come first
  std::optional<Digests::Comparison> region;  // or only of one that is to be detached
  std::uint64_t look = 0;                     // for aliases
  bool begun = false;
  bool is_exposed_elsewhere = false;  // the window, when the answer began
  Share share;
  std::vector<Ledger::Reader> readers;  // the newest report first
};

// The last silence that a target's queue has sat through: see silent_waiters.cpp.
struct HoldUp {
  struct Inquiry {
    Time asked_at;  // on the lease clock
    Time until;
  };

  // These two are on the lease clock.
  Time ended_at = kLongAgo;
  Time moved_at = kLongAgo;  // that, or when a waiter last went ahead
  std::optional<Inquiry> inquiry;

  bool has_delayed(const Epoch& waiter) const { return waiter.arrived_by < ended_at; }
};

// A queue's wait for those that have been told of a report: see repair_wait.cpp.
struct RepairWait {
  std::set<Rank> told;         // and not yet back
  std::uint64_t refusals = 0;  // since the last repair
  Time until{};
  Time overtaken_at = kLongAgo;  // on the lease clock, by one of them

  bool is_on() const { return !told.empty() || overtaken_at != kLongAgo; }
};

struct Target {
  using Held = ListOf<Epoch, &Epoch::as_held>;

  Rank rank = 0;
  ContextId window = 0;
  std::int64_t unit = 1;
  Bounds bounds{0};
  std::shared_ptr<Memory> memory;
  bool lost = false;     // its owner has ended, and its epochs are ended in later slices
  bool revoked = false;  // it serves nobody, and stays only until its owner frees it

  std::int64_t address = 0;  // in its owner, of offset 0
  bool is_dynamic = false;
  bool is_under_dynamic = false;  // such a window may have written some of its bytes
  std::size_t overlaps = 0;       // other windows, none of them dynamic, that have some of them
  bool wrote_last = false;        // of the windows that overlap it, so its gate may take writes
  bool may_have_written = false;  // since a write through one of those last looked
  bool may_overlap() const { return overlaps > 0 || is_dynamic || is_under_dynamic; }
  bool is_aliased = false;  // it takes turns, as alias_turns.cpp says
  bool has_turn = false;    // while it is in the line
  Beginnings uses_of_aliases;
  // Whether a write concerns nothing but its ledger.
  bool is_simple() const { return !may_overlap() && digests.empty(); }

  void tell_owner() {
    const wire::OriginBits origins = std::exchange(written_by, 0);
    if (origins != 0 && memory && memory->on_written) memory->on_written(origins);
  }
  wire::OriginBits written_by = 0;  // since its owner was last told

  std::optional<Gatekeeper> gate;                          // once a local rank has asked for it
  boost::container::flat_map<std::size_t, Epoch*> seated;  // the holders that it is known to have
  bool seats_wanted = false;                               // by other holders

  LockQueue lock;
  LockQueue::List lockless;                 // epochs that need no lock, or have let go of it
  ListOf<Epoch, &Epoch::of_origin> doomed;  // nothing is granted or answered until they are ended
  std::size_t dying = 0;                    // holders; likewise
  Held unsure;                 // holders that may have been given up; they bar locks for a while
  Held backed_up;              // those that wait for anything else, which keeps no lock out
  Beginnings arrived;          // of all epochs
  Beginnings granted;          // of those that have had their turn
  Beginnings locked;           // of those among them that have had a lock
  Beginnings released;         // of the last accesses of those that have let go of it
  SharedWrites shared_writes;  // since the lock was last free
  // Holders whose bytes were written again while they waited. Other sources wait for the first.
  ListOf<Epoch, &Epoch::as_asked_again> asked_again;
  Time exclusive_until = kLongAgo;  // the last answer to an exclusive holder, on the lease clock
  Ledger ledger;
  // The exclusive epochs that were reclaimed in doubt, for as long as their own reports stay.
  struct Unheard {
    Rank origin;
    wire::EpochId epoch;
    wire::ReportId report;
  };
  std::vector<Unheard> unheard;
  Digests digests;
  std::uint64_t comparison_after_stores = 0;  // the first since a holder could store directly
  std::list<Answer> answers;
  HoldUp hold_up;
  RepairWait repair_wait;
  std::optional<Time> contended_since;
  bool review_due = false;  // of its holders

  // In the server's lists.
  Hook busy;
  Hook deferred;
  Hook watched;
  Hook gated;
  Hook shut;
  Hook in_line;

  bool is_shut() const { return !gate || shut.is_linked(); }
};

}  // namespace tidelock::protocol
