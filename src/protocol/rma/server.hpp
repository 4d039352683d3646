// The target side of every epoch on one machine. Granting, applying and reclaiming all happen here,
// one after another, which is what makes the fence exact. server.cpp has the life of a healthy
// epoch, reclaim.cpp what faults do to it, and queries.cpp what others may ask.
#pragma once

#include <boost/container_hash/hash.hpp>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "protocol/rma/operation.hpp"
#include "protocol/rma/target.hpp"
#include "wire/control.hpp"

namespace tidelock::protocol {

class Server {
 public:
  class Host {
   public:
    // Space for the body of a record, valid until the next call.
    virtual std::byte* send(const wire::Header& header) = 0;
    // Whether `origin` is sure not to have given up on its requests. If not, the host finds out,
    // and then calls retry().
    virtual bool leased(Rank origin) = 0;
    // Others wait on `origin`, so a broken path to it should be noticed.
    virtual void depend_on(Rank origin) = 0;
    virtual void lock_event(const LockEvent& event) = 0;

   protected:
    ~Host() = default;
  };

  // `now` is the running time, which the host keeps current.
  Server(Host& host, const Time& now, Time hold_limit);
  ~Server();

  bool expose(Rank rank, const wire::Expose& window, std::unique_ptr<Memory> memory);
  bool change_region(Rank rank, const wire::Region& region);
  void withdraw(Rank rank, ContextId window);
  void owner_ended(Rank rank);

  // `era` is the current one of the origin's machine.
  void handle(const wire::Record& request, std::uint32_t era);
  void revoke_done(Rank origin, wire::EpochId id);

  void origin_changed(Rank origin, wire::Condition condition);
  // Ends the epochs of every origin that `lost` picks, with no last word from their engines.
  void origins_lost(const std::function<bool(Rank)>& lost, Cause cause);

  bool has_deferred() const { return !deferred_.empty(); }
  void retry();
  void tick();

  void describe(Snapshot& snapshot);

 private:
  using Key = std::pair<Rank, std::uint64_t>;  // of a target by window, and of an epoch by id
  template <class Value>
  using Table = std::unordered_map<Key, Value, boost::hash<Key>>;

  // server.cpp
  Target* find_target(Rank rank, ContextId window);
  Epoch* find_epoch(Rank origin, wire::EpochId id);
  void open(const wire::Record& request, std::uint32_t era);
  void park(Epoch& epoch, const wire::Record& request);
  void advance(Target& target);
  void grant(Epoch& epoch);
  bool step(Epoch& epoch, const wire::Record& request);
  bool operate(Epoch& epoch, Bytes body);
  bool synchronize(Epoch& epoch, const wire::Sync& sync);
  bool refuse(Epoch& epoch);
  void end(Epoch& epoch, wire::Ending ending);
  void close(Epoch& epoch);

  // reclaim.cpp
  void drop_paused_waiters(Target& target);
  void judge_holders(Target& target);
  void drop_waiter(Epoch& epoch, Cause cause, wire::Ending ending);
  void reclaim(Epoch& epoch, Cause cause, bool in_doubt);
  void end_epochs(const std::function<bool(Rank)>& pick, Cause cause, bool in_doubt);
  void remove_target(Target& target, wire::Ending ending);
  void note_refusal(const wire::Header& request);
  LockEvent event_for(const Epoch& epoch, LockEvent::Kind kind, Cause cause) const;

  // queries.cpp
  void answer(const wire::Record& request, Epoch* epoch);
  void send_report(const wire::Header& request, std::uint64_t query, const Report& report);

  template <wire::Plain Body>
  std::byte* reply(Rank target, Rank origin, const Body& body, std::size_t tail_bytes = 0) {
    return wire::put(host_.send(wire::header_for<Body>(target, origin, tail_bytes)), body);
  }

  Host& host_;
  const Time& now_;
  Time hold_limit_;

  Table<Target> targets_;
  Table<Epoch> epochs_;
  Epoch* recent_ = nullptr;  // records of one epoch come in a row
  std::set<Key> contended_;  // targets
  std::set<Key> deferred_;   // targets whose next grant waits for a lease, or for their gate
  std::vector<std::pair<wire::Header, wire::Query>> unanswered_;  // until their ledger settles
  std::unordered_set<Rank> paused_;
  std::unordered_set<Rank> ended_;
  std::unordered_map<Rank, LockEvent> fenced_;  // each origin's last loss, until it tries to go on

  std::unique_ptr<Operation> operation_;
  Counters counters_;
};

}  // namespace tidelock::protocol
