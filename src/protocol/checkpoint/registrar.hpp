// The keeper of one name: the first store in the name's line whose machine has not failed. It
// serves one call at a time, in rounds of orders, and acts on a list only once its successors
// have it. So a successor can go on from what it has, and calls that it finds unfinished start
// again, except for drops that have taken effect.
//
// registrar.cpp follows calls, failures and successors. rounds.cpp saves, restores and copies
// again. disk_rounds.cpp writes, syncs and loads.
#pragma once

#include <deque>
#include <set>

#include "protocol/checkpoint/copy_list.hpp"

namespace tidelock::protocol::checkpoint {

class Registrar {
 public:
  // Until it is first in line, it only keeps the replica that it is sent.
  Registrar(Post& post, const Name& name);

  void receive(StoreId from, const Join& join);
  void receive(StoreId from, const Leave& leave);
  void receive(StoreId from, const Answer& answer);
  void receive(StoreId from, const Holding& holding);
  void receive(StoreId from, const Replica& replica, Bytes part);
  void receive(StoreId from, const Replicated& replicated);
  void receive(StoreId from, const Reply& reply, Bytes locations);
  void machines_changed();
  // Does whatever the last input, or the time, has made possible.
  void advance();

  bool wants_tick() const {
    return review_at_.has_value() || phase_ == Phase::kChecking ||
           (leading_ && counted_ && !asked_);
  }
  // Whether it has nothing to keep and nothing to do.
  bool unneeded() const;
  // Whether the list is safe without this store.
  bool may_leave() const;
  void describe(Snapshot& snapshot) const;

 private:
  struct Member {
    StoreId store;
    std::int64_t size = 0;
    Rank rank = 0;
  };

  struct Call {
    Task task{};
    std::uint32_t size = 0;
    std::int64_t step = 0;
    std::map<std::uint32_t, Member> members;
    std::set<StoreId> present;  // those that have neither left nor failed
    Outcome outcome = Outcome::kNone;
  };

  // What the last round was for.
  enum class Phase : std::uint8_t {
    kIdle,
    kSaving,
    kCommitting,
    kRepairing,
    kChecking,
    kFetching,
    kDropping,
    kAsking,  // the cataloguer, for the call that is being served
    kLoading
  };

  // Of the cataloguer, and unanswered.
  struct Asked {
    Request request;
    SaveId save;  // that the list then had
    bool closing = false;
    std::set<StoreId> writers;  // whose Parts are the request, if it is to write that save
    std::vector<disk::Location> locations;
  };

  struct Sync {
    SaveId save;
    Serial since = 0;
  };

  using Holder = std::pair<StoreId, std::uint32_t>;  // a store, and a segment

  // registrar.cpp
  void take_over();
  bool update_successors();
  void conclude(CallId id, Outcome outcome);
  void depart(CallId id, StoreId store);
  bool forget_lost_drops();
  void commit(CopyList list);
  void replicate();
  void announce(int copies);

  // rounds.cpp
  bool start_something();
  void serve(const Call& call);
  void drop_from_memory();
  bool review();
  void start_round(Phase phase);
  void order(StoreId store, Order order, Bytes tail = {});
  Serial listed(StoreId store, std::uint32_t segment);
  std::set<Holder> holders() const;
  void unsettle_all() { unsettled_.merge(holders()); }
  void settle(Phase phase);
  void start_save(const Call& call);
  void continue_save();
  void order_copy(std::uint32_t segment, StoreId partner, bool changes_only);
  void pass_over_silent_holders();
  bool has_better_partner(std::uint32_t segment, StoreId first, StoreId second) const;
  bool start_repair();
  void finish_repair();
  void start_restore(const Call& call);
  void continue_restore();
  void note_failure(StoreId store, const Order& order, const Answer& answer);

  // disk_rounds.cpp
  bool is_unwritten() const { return list_.save && list_.save != written_; }
  bool is_in_memory() const { return !list_.segments.empty() && list_.surviving(post_) > 0; }
  void count_unwritten();
  SaveId awaited_by(StoreId store, const Order& order);
  void set_written(SaveId save);
  bool follow_up_on_disk();
  void ask(Request::Verb verb);
  void start_write();
  void forget_request_to_the_failed();
  void answer_syncs(const Asked& asked, const Reply& reply);
  void look_up();
  void start_load(const Reply& reply, const std::vector<disk::Location>& locations);
  void finish_load();

  Post& post_;
  const Name name_;
  bool leading_ = false;

  CopyList list_;
  std::map<CallId, StoreId> drops_;  // replicated with it: see Drop
  std::vector<std::byte> incoming_;  // of a replica
  std::uint32_t reach_ = 0;          // it never falls, so no living store is left with a stale list
  std::vector<StoreId> successors_;
  std::set<StoreId> behind_;  // those that have yet to confirm `replica_`
  Serial replica_ = 0;

  std::map<CallId, Call> calls_;
  std::deque<CallId> queue_;  // those that every member has joined
  CallId serving_ = 0;

  Phase phase_ = Phase::kIdle;
  Serial round_ = 0;
  std::uint64_t question_ = 0;  // of its membership, before a restore
  std::map<Holder, Order> awaited_;
  std::set<Holder> unsettled_;  // may hold something that is not listed
  CopyList next_;
  std::vector<bool> done_;  // segments that are fetched, or that are complete without a partner

  std::optional<Time> review_at_;  // of how many copies are left
  std::uint64_t repairs_ = 0;
  int announced_ = 2;
  bool is_fresh_from_disk_ = false;  // so its having one copy is no news

  SaveId written_;                   // replicated with the list
  bool counted_ = false;             // in Disk::unwritten
  std::set<Holder> former_holders_;  // that await a save which is lost
  std::optional<Asked> asked_;
  std::map<CallId, Sync> syncs_;  // that have had their turn, and wait for the disk
  std::optional<Time> write_at_;
  Time retry_at_{};
  std::vector<disk::Location> loading_;
  std::map<disk::PackId, int> unreadable_;  // in the last attempt at that, with the error's code
};

}  // namespace tidelock::protocol::checkpoint
