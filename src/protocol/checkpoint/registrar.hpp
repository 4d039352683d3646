// The keeper of one name: the first store in the name's line whose machine has not failed. It
// serves one call at a time, in rounds of orders, and acts on a directory only once its successors
// have it. So a successor can go on from what it has, and calls that it finds unfinished start
// again, except for drops that have taken effect.
//
// registrar.cpp follows calls, failures and successors. rounds.cpp saves, restores and copies
// again.
#pragma once

#include <deque>
#include <set>

#include "protocol/checkpoint/directory.hpp"

namespace tidelock::protocol::checkpoint {

class Registrar {
 public:
  // Until it is first in line, it only keeps the replica that it is sent.
  Registrar(Post& post, const Name& name);

  void receive(Rank from, const Join& join);
  void receive(Rank from, const Leave& leave);
  void receive(Rank from, const Answer& answer);
  void receive(Rank from, const Holding& holding);
  void receive(Rank from, const Replica& replica, Bytes part);
  void receive(Rank from, const Replicated& replicated);
  void machines_failed();
  // Does whatever the last input, or the time, has made possible.
  void advance();

  bool wants_tick() const { return review_at_.has_value() || phase_ == Phase::kChecking; }
  // Whether it has nothing to keep and nothing to do.
  bool unneeded() const;
  void describe(Snapshot& snapshot) const;

 private:
  struct Member {
    Rank store = 0;
    std::int64_t size = 0;
  };

  struct Call {
    Task task{};
    std::uint32_t size = 0;
    std::int64_t step = 0;
    std::map<std::uint32_t, Member> members;
    std::set<Rank> present;  // those that have neither left nor failed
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
    kDropping
  };

  using Holder = std::pair<Rank, std::uint32_t>;  // a store, and a segment

  // registrar.cpp
  void take_over();
  void conclude(CallId id, Outcome outcome);
  void depart(CallId id, Rank store);
  bool forget_lost_drops();
  void commit(Directory directory);
  void replicate();
  void announce(int copies);

  // rounds.cpp
  bool start_something();
  bool review();
  void start_round(Phase phase);
  void order(Rank store, Order order);
  Serial listed(Rank store, std::uint32_t segment);
  void unsettle_all();
  void settle(Phase phase);
  void start_save(const Call& call);
  void continue_save();
  void order_copy(std::uint32_t segment, Rank partner, bool changes_only);
  bool start_repair();
  void start_restore(const Call& call);
  void continue_restore();
  void note_failure(Rank store, const Order& order, const Answer& answer);

  Post& post_;
  const Name name_;
  bool leading_ = false;

  Directory directory_;
  std::map<CallId, Rank> drops_;     // replicated with it: see Drop
  std::vector<std::byte> incoming_;  // of a replica
  std::vector<Rank> successors_;
  std::set<Rank> behind_;  // those that have yet to confirm `replica_`
  Serial replica_ = 0;

  std::map<CallId, Call> calls_;
  std::deque<CallId> queue_;  // those that every member has joined
  CallId serving_ = 0;

  Phase phase_ = Phase::kIdle;
  Serial round_ = 0;
  std::uint64_t question_ = 0;  // of its membership, before a restore
  std::map<Holder, Order> awaited_;
  std::set<Holder> unsettled_;  // may hold something that the directory does not list
  Directory next_;
  std::vector<bool> done_;  // segments that are fetched, or that are complete without a partner

  std::optional<Time> review_at_;  // of how many copies are left
  int announced_ = 2;
};

}  // namespace tidelock::protocol::checkpoint
