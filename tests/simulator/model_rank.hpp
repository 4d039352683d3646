// A rank that runs random epochs. It speaks to its engine as mpi/rma/access.cpp does, in steps
// between any two of which it can be stopped or killed, and tells the lock checker what it sees.
#pragma once

#include <map>
#include <set>

#include "protocol/machine.hpp"
#include "simulator/lock_checker.hpp"

namespace tidelock::simulator {

class Node;

class ModelRank {
 public:
  ModelRank(World& world, Rank rank_id);

  void start();
  void kill();
  void dismiss();                   // the job is over, so it is not lost
  void vanish() { ended_ = true; }  // with its machine
  // Its engine hears of a stop, but not of a hang.
  void stop(bool visibly);
  void resume(bool visibly);

  // The engine's side of the queues.
  std::byte* deliver(std::size_t bytes);
  void drain(protocol::Machine& machine);
  std::uint64_t cut(protocol::Machine& machine);

  bool has_ended() const { return ended_; }
  bool is_running() const;
  // When the lock, flush or unlock that it is blocked in was called.
  std::optional<Time> blocked_since() const { return blocked_since_; }
  const std::set<ContextId>& revoked() const { return revoked_; }
  bool knows_failed(Rank other) const;

  const Rank rank;

 private:
  using Step = void (ModelRank::*)();

  // model_rank.cpp
  template <wire::Plain Body>
  void post(Rank to, const Body& body, Bytes tail = {}) {
    post_record(wire::header_for<Body>(rank, to, tail.size()), wire::bytes_of(body), tail);
  }
  void post_record(const wire::Header& header, Bytes body, Bytes tail);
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
  void lock();
  void work();
  void issue();
  void sync(wire::Purpose purpose, Step step);
  void flushed();
  void confirm();
  void check_revocations();
  void flush_returns();
  void unlocked();
  void ask_reports();
  void reports_counted();
  void fail();
  Outcome obstacle() const;
  void end_epoch(Outcome outcome);
  void hear_reply(const wire::Record& record);
  void hear_report(Bytes body);
  void follow_news();

  World& world_;
  Node& node_;
  bool ended_ = false;
  int halts_ = 0;
  int stops_ = 0;

  Buffer inbox_;
  Buffer outbox_;
  std::uint64_t posted_ = 0;  // records
  std::uint64_t drained_ = 0;
  std::uint64_t revocations_ = 0;
  std::uint64_t revocations_heard_ = 0;

  Step step_ = nullptr;
  Time step_at_{};
  std::function<bool()> awaited_;
  std::optional<Time> blocked_since_;
  std::uint64_t alarms_ = 0;  // only the latest one counts

  std::map<MachineId, wire::MachineChanged> machines_;
  std::set<Rank> failed_;
  std::set<ContextId> revoked_;
  bool all_finalized_ = false;
  std::map<Rank, std::uint64_t> messages_sent_;
  std::map<Rank, std::uint64_t> messages_received_;
  std::map<Rank, wire::ReportId> seen_;

  // Of the open epoch.
  struct Access {
    EpochRecord* record = nullptr;
    std::uint32_t era = 0;
    Outcome error = Outcome::kSuccess;
    wire::Ticket issued = 0;
    wire::Ticket acked = 0;
    std::size_t reads_answered = 0;
    std::uint64_t confirm_position = 0;
    std::optional<std::uint64_t> cut;
    wire::ReportId unseen = 0;
    wire::ReportId counted = 0;
    bool repairing = false;
    bool kept = false;
    bool abandoned = false;
    std::optional<Question> question;
  };
  Access access_;
};

}  // namespace tidelock::simulator
