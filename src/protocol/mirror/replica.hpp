// One machine's copy of a replicated state, which changes only by the entries of a log. It knows
// nothing of windows.
//
// The host applies each entry at once, and sends them on in batches. A batch is committed once
// every holder has it. So any one holder can take over, and a former host commits nothing more,
// since its successor no longer answers it. The other holders apply what is committed.
//
// A recruit is sent a snapshot, and then the batches. Once it has the snapshot, commits wait for it
// too, so it has all of them by the time that a placement names it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "protocol/mirror/budget.hpp"
#include "protocol/mirror/notes.hpp"

namespace tidelock::protocol::mirror {

class Replica {
 public:
  // The same calls must give the same state on every machine.
  class State {
   public:
    virtual void apply(Bytes entry) = 0;
    // Forgets whatever a snapshot leaves out. Every copy does so where one is taken.
    virtual void renew() = 0;
    virtual void write_snapshot(Buffer& snapshot) = 0;
    virtual void read_snapshot(Bytes snapshot) = 0;
    // It has something that belongs on a disk, and is not there.
    virtual bool is_unwritten() const = 0;

   protected:
    ~State() = default;
  };

  Replica(State& state, Post& post, Budget& snapshots, Id id, MachineId self)
      : state_(state), post_(post), snapshots_(snapshots), id_(id), self_(self) {}

  // A machine that becomes the host applies all that it has. It must then append an entry.
  void follow(const Placement& placement, Reign reign);
  bool is_host() const { return host_ == self_; }
  void receive(MachineId from, Note note, Bytes body);
  // Sends what is due. Unless `is_awaited`, a batch that is not full stays open.
  void flush(bool is_awaited);

  // Of its state, with any batches that it has yet to apply.
  bool is_unwritten() const {
    return state_.is_unwritten() || (applied_ < last() && is_log_unwritten_);
  }

  // The rest is for the host.
  // Returns the entry's batch.
  Index append(Bytes head, Bytes tail = {});
  Index committed() const { return committed_; }
  void tell_commits();  // to the followers that no batch has told
  // Every holder knows that all is committed, and there is no recruit.
  bool is_at_rest() const;
  // Nothing is committed while the holders are too few.
  void allow_commits(bool are_allowed) { may_commit_ = are_allowed; }

  // Recruits these, and dismisses any others that no wish has named.
  void recruit(const std::vector<MachineId>& wanted);
  std::vector<MachineId> recruits() const;
  bool has_caught_up(MachineId recruit) const;
  // A wish for the next placement has it, and may be granted even after it is withdrawn. So commits
  // wait for it until there is such a placement.
  void name(MachineId recruit) { followers_.at(recruit).is_named = true; }
  bool has_named_any() const;

 private:
  struct Batch {
    Reign made_in = 0;
    Buffer entries;
  };

  struct Follower {
    bool lacks_state() const { return needs_snapshot || snapshot; }

    bool is_holder = false;
    bool is_named = false;
    bool needs_snapshot = false;  // which has to wait its turn
    std::uint64_t stint = 0;
    Index sent = 0;
    Index held = 0;
    Index told = 0;                          // as committed
    std::shared_ptr<const Buffer> snapshot;  // through `sent`, until it has arrived
    std::uint64_t snapshot_sent = 0;
    std::uint64_t snapshot_held = 0;
  };

  Index last() const { return base_ + log_.size(); }
  Batch& batch(Index index) { return log_[index - base_ - 1]; }
  Reign reign_of(Index index) { return index == base_ ? base_made_in_ : batch(index).made_in; }
  void apply_through(Index index);
  void forget_through(Index index);
  void close_batch();

  void take(const Append& append, Bytes entries);
  void learn_of_commit(Index through);
  bool fits(const Append& append);
  void take(const Piece& piece, Bytes bytes);
  void take(Follower& follower, const Held& held);
  void start_snapshot(Follower& follower);
  void send(MachineId to, Follower& follower);
  void commit();

  State& state_;
  Post& post_;
  Budget& snapshots_;
  const Id id_;
  const MachineId self_;
  Reign reign_ = 0;
  std::optional<MachineId> host_;

  Index base_ = 0;  // the log has the batches after it
  Reign base_made_in_ = 0;
  std::deque<Batch> log_;
  Index applied_ = 0;
  Index committed_ = 0;
  bool is_log_unwritten_ = false;  // as the last Append said

  Buffer arriving_;  // a snapshot. The old state stays until it is whole
  std::optional<Held> answer_;

  Buffer open_;  // entries that are applied, and will be the next batch
  Index first_of_reign_ = 0;
  bool may_commit_ = false;
  std::map<MachineId, Follower> followers_;
  std::uint64_t stints_ = 0;
};

}  // namespace tidelock::protocol::mirror
