// What a registrar has under way for one name. All of it ends with the term, as it would with the
// machine, and those who wait for it turn to the next registrar.
#pragma once

#include <deque>
#include <set>

#include "protocol/checkpoint/copy_list.hpp"

namespace tidelock::protocol::checkpoint {

class TermState {
 protected:
  struct Member {
    StoreId store;
    std::int64_t size = 0;
    Rank rank = 0;
    Excerpt excerpt;
  };

  struct Call {
    Task task{};
    std::uint32_t size = 0;
    std::int64_t step = 0;
    wire::CheckpointClaim claim;
    std::map<std::uint32_t, Member> members;
    std::set<StoreId> present;  // those that have neither left nor failed
    Outcome outcome = Outcome::kNone;
    Facts facts;
    int waits = 0;                    // of a save, for memory
    std::optional<Time> captured_at;  // if its ranks have gone on since
    bool has_lacked_memory = false;
    bool lacked_alone = false;  // its last try found no memory, and no rival
  };

  // What the last round was for.
  enum class Phase : std::uint8_t {
    kIdle,
    kCensus,
    kRelisting,  // doubting the holders that it has found, and will not list
    kSaving,
    kCommitting,
    kRepairing,
    kChecking,
    kFetching,
    kDoubting,  // the holders, before a drop
    kDropping,
    kRefusing,  // a drop that the folder has failed, or a save that a holder has
    kAsking,    // the cataloguer, for a drop or for the restore that is being served
    kLoading
  };

  // Of a save.
  struct Moment {
    std::int64_t step = -1;
    Time saved_at{};
  };

  // Of the cataloguer, and unanswered.
  struct Asked {
    Request request;
    SaveId save;  // that the list then had
    bool closing = false;
    Moment moment;              // of that save
    std::set<StoreId> writers;  // whose Parts are the request, if it is to write that save
    bool follows_full_disk = false;
    std::vector<disk::Location> locations;
  };

  struct Sync {
    SaveId save;
    Serial since = 0;
  };

  // Of a Notice that the next step waits for.
  struct Recording {
    Serial serial = 0;
    Time since{};
    std::set<StoreId> lacking;
    std::size_t confirmed = 0;
  };

  // A member whose save is due.
  struct Pleader {
    StoreId store;
    Due due;
    std::optional<StoreId> partner;  // that has been asked to book its second copy
    bool is_booked = false;
  };

  struct Clearing {
    std::map<std::uint32_t, Pleader> members;  // by segment
    std::set<MachineId> full;
    bool had_rival = false;
    bool lacked_room = false;
    bool is_modest = true;  // as in Order
    Serial round = 0;       // of moves
    int tries = 0;          // since the last save
    Time not_before{};
  };

  using Holder = std::pair<StoreId, std::uint32_t>;  // a store, and a segment

  bool leading_ = false;

  std::vector<std::byte> incoming_;  // of a replica
  std::set<StoreId> successors_;
  std::set<StoreId> surplus_;  // may have a list, and are no successors
  std::set<StoreId> behind_;   // those that have yet to confirm `replica_`
  std::set<StoreId> unsent_;   // those of them that have yet to be sent it
  std::set<StoreId> known_;    // successors that all those ahead of them know of
  Serial replica_ = 0;
  bool is_moving_ = false;  // the list's holders or its registrar have changed, and must confirm it
  bool is_short_ = false;   // its replica has lost a holder, and the registrar has sent no other

  std::map<CallId, Call> calls_;
  std::deque<CallId> queue_;  // those that every member has joined
  CallId serving_ = 0;

  std::uint32_t seat_changes_ = 0;  // that it has followed
  std::set<MachineId> away_;        // likewise
  std::vector<CallId> parked_;      // they have members there, and hold up no others

  Phase phase_ = Phase::kIdle;
  Outcome refusal_{};
  Serial round_ = 0;
  std::uint64_t question_ = 0;  // of its membership, before a restore
  std::map<Holder, Order> awaited_;
  std::set<Holder> unsettled_;  // may hold something that is not listed
  CopyList next_;
  std::vector<bool> done_;     // segments that are fetched, or that are complete without a partner
  bool is_comparing_ = false;  // a restore, which has yet to write
  std::set<Holder> sure_;      // of copies that `next_` does not list, and not yet in doubt

  std::map<MachineId, SlotId> leads_;  // the lowest slot of the save's members on each machine
  std::set<std::uint32_t> refused_;    // segments whose last partner has no memory for this save
  bool had_rival_ = false;             // see Facts
  bool waits_for_review_ = false;      // before it serves the next call
  bool is_modest_ = false;             // as in Order, for this save or load
  bool must_press_ = false;            // since that has left a segment with no partner
  bool has_one_copy_ = false;          // this save is to have: see is_for_disk()
  bool writes_first_ = false;          // and so the list has, until its write has failed
  Clearing clearing_;

  std::optional<Recording> recording_;
  std::map<StoreId, Notice> told_;  // recorders that await a save on disk
  bool are_notices_due_ = true;

  bool has_had_census_ = false;
  std::map<Holder, Holding> found_;  // for it
  Serial doubted_ = 0;               // likewise: see Notice

  std::optional<Time> review_at_;  // of how many copies are left
  std::uint64_t repairs_ = 0;
  std::set<MachineId> full_;    // had no memory for a copy, since they were last tried afresh
  Serial queued_repair_ = 0;    // the round of one that waits for its turn
  CallId ahead_of_repair_ = 0;  // a restore. Only one goes ahead, or they could put it off for ever
  bool is_homing_ = false;      // the repair was planned for a restore that waits
  bool is_fresh_from_disk_ = false;  // so its having one copy is no news

  std::set<Holder> former_holders_;  // that await a save which is lost
  std::optional<Asked> asked_;
  std::map<CallId, Sync> syncs_;  // that have had their turn, and wait for the disk
  std::optional<Time> write_at_;
  Time retry_at_{};
  bool found_disk_full_ = false;  // the last write did, and its packs have been deleted
  std::vector<disk::Location> loading_;
  std::map<disk::PackId, int> unreadable_;  // in the last attempt at that, with the error's code
};

}  // namespace tidelock::protocol::checkpoint
