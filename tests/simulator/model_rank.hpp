// A rank that runs random epochs with the library's own state machines, in steps between any two of
// which it can be stopped or killed, and tells the lock checker what it sees.
#pragma once

#include <map>
#include <set>

#include "harness/memory_outbox.hpp"
#include "protocol/machine.hpp"
#include "protocol/origin/intent_user.hpp"
#include "protocol/origin/origin_epoch.hpp"
#include "simulator/lock_checker.hpp"
#include "wire/revocation.hpp"

namespace tidelock::simulator {

class Node;

class ModelRank {
 public:
  ModelRank(Simulation& simulation, Rank rank_id);

  void start();
  void kill();
  void dismiss();                   // the job is over, so it is not lost
  void vanish() { ended_ = true; }  // with its machine
  // Its engine hears of a stop, but not of a hang.
  void stop(bool visibly);
  void resume(bool visibly);

  // The engine's side of the queues.
  std::byte* deliver(std::size_t bytes);
  harness::MemoryOutbox outbox;

  // The engine's side of a gate.
  wire::Stage& stage();
  void finish_step();
  void lose_core() { visit_.permitted = false; }

  bool has_ended() const { return ended_; }
  bool is_running() const;
  // When the lock, flush or unlock that it is blocked in was called.
  std::optional<Time> blocked_since() const { return blocked_since_; }
  // Whether that call is to a machine with which there has been no stream yet, and is excused.
  bool awaits_slow_first_dial() const;
  // For how long it has held several locks, or had held them if that was lately.
  Time nested_for() const;
  // Whether it keeps an intent while it waits for something that may take longer than the bound.
  bool holds_up_other_kind() const;
  const std::set<ContextId>& revoked() const { return revoked_; }
  wire::Revocation revocation_of(ContextId context) const;
  bool knows_failed(Rank other) const;
  // And that no more messages will come, which alone ends a receive.
  bool has_heard_out(Rank other) const;

  const Rank rank;

 private:
  using Step = void (ModelRank::*)();

  // model_rank.cpp
  template <wire::Plain Body>
  void post(Rank to, const Body& body, Bytes tail = {}) {
    outbox.post(wire::header_for<Body>(rank, to, tail.size()), wire::bytes_of(body), tail);
  }
  void drain();
  void hurry();
  void next(Step step, Time delay);
  void next(Step step);
  void await(std::function<bool()> done, Step step);
  void wake_after(Time delay);
  void wake();
  void poll();
  void hear(const wire::Record& record);
  void end_process(int wait_status);
  void idle();
  void finalize();
  void exit();

  // model_epochs.cpp
  protocol::OriginEpoch& epoch() { return access_->epoch; }
  protocol::Outlook outlook(Rank target) const;
  template <class Body>
  void post_to_target(const std::optional<Body>& body) {
    if (body) post(record_->target, *body);
  }
  void lock();
  void begin_epoch();
  void open_epoch();
  void revoke(ContextId choice);
  void send_bulk(Rank target);
  void begin_work();
  void announce();
  void work();
  std::vector<std::byte> body_of(const OperationRecord& operation) const;
  void send(const OperationRecord& operation);
  void complete(wire::Purpose purpose);
  void complete_by_engine(wire::Purpose purpose);
  void conclude();
  void confirm();
  void check_revocations();
  void confirmed();
  void succeed();
  void close();
  void end_epoch();
  void ask_reports();
  void reports_counted();
  void fail();
  void hear_reply(const wire::Record& record);
  void hear_in_epoch(const wire::Record& record);
  void hear_geometry(const wire::Record& record);
  void hear_report(Bytes body);
  void follow_news();

  // model_nesting.cpp
  struct OpenEpoch;
  void introduce_members();
  void plan_nest(Rank first, wire::Intent intent);
  void enter_intent();
  void finish_target();
  void set_aside();
  void swap_with(OpenEpoch& other);
  void each_open_epoch(const std::function<void()>& visit);
  void await_grants();
  void take_up_last();
  void unlock();
  void unwind();
  void stop_waiting(const std::optional<wire::Sync>& sync);
  void hear_intent_news(const wire::IntentNews& news);

  // model_gate.cpp
  void lock_in_gate();
  void finish_lock();
  void begin_visit(const OperationRecord& operation);
  void read();
  void end_read();
  void enter();
  void give_up_visit(protocol::GateUser::Answer answer);
  void prepare();
  void count_as_applied();
  void check_permit();
  void announce_store();
  void store();
  void log();
  void leave();

  Simulation& simulation_;
  Node& node_;
  bool ended_ = false;
  int halts_ = 0;
  int stops_ = 0;

  Buffer inbox_;
  std::uint64_t revocations_heard_ = 0;

  Step step_ = nullptr;
  Time step_at_{};
  std::function<bool()> awaited_;
  std::optional<Time> blocked_since_;
  bool is_first_call_ = false;
  std::uint64_t alarms_ = 0;  // only the latest one counts

  std::map<MachineId, wire::MachineChanged> machines_;
  std::uint32_t failures_heard_ = 0;
  std::set<Rank> failed_;
  std::set<Rank> heard_out_;     // those of them that can send no more
  std::set<Rank> heard_failed_;  // from its engine, or from other ranks
  static constexpr ContextId kFirstOfHalves = 100;
  std::set<ContextId> revoked_;
  bool all_finalized_ = false;
  std::map<Rank, std::uint64_t> messages_sent_;
  std::map<Rank, std::uint64_t> messages_received_;

  struct Access {
    explicit Access(bool far) : epoch(kWindow, far) {}

    protocol::OriginEpoch epoch;
    std::optional<protocol::GateUser> gate;
    std::uint64_t last_record = 0;
  };
  std::map<Rank, Access> accesses_;
  std::unique_ptr<wire::Stage> stage_;

  // Of the locks that it holds together. Without nesting there is one.
  struct OpenEpoch {
    Access* access = nullptr;
    EpochRecord* record = nullptr;
    std::size_t reads_answered = 0;
  };
  struct Nest {
    wire::Intent intent{};
    std::deque<Rank> targets;  // that it has yet to lock
    bool has_entered = false;
    std::vector<const EpochRecord*> epochs;
    std::vector<OpenEpoch> aside;  // all that are open, but the current one
  };
  Nest nest_;
  Time longest_nest_{};  // of those that ended lately
  Time longest_nest_ended_{};
  protocol::IntentUser intent_{outbox.intent_slot(0)};

  // Of the current epoch.
  Access* access_ = nullptr;
  EpochRecord* record_ = nullptr;
  protocol::OriginEpoch::Call call_;
  std::size_t reads_answered_ = 0;
  std::uint64_t confirm_position_ = 0;
  bool repairing_ = false;
  std::optional<Question> question_;

  // Of one lock or operation in a gate.
  struct Visit {
    const OperationRecord& operation() const { return *operations[step]; }

    std::vector<const OperationRecord*> operations;
    std::vector<Run> runs;  // of them all
    std::size_t step = 0;
    wire::Stage::Progress progress;
    bool stored = false;  // the step
    int tries = 0;
    bool inside = false;
    bool permitted = false;  // it has passed the check, and not lost its core since
    std::optional<protocol::GateUser::Reading> reading;
    std::vector<std::uint64_t> before;
    std::vector<std::uint64_t> after;
  };
  Visit visit_;
};

}  // namespace tidelock::simulator
