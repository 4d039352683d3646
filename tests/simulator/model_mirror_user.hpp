// The epochs of a later world's rank on one of the job's mirrored windows. It either draws with an
// atomic, or raises two cells in turn under an exclusive lock. Whoever finds those two unequal must
// have been given a report. Now and then it is paused, wherever it is.
#pragma once

#include "base/buffer.hpp"
#include "harness/memory_outbox.hpp"
#include "protocol/origin/origin_epoch.hpp"
#include "simulator/mirror_checker.hpp"
#include "wire/mirror.hpp"

namespace tidelock::simulator {

class Node;

class ModelMirrorUser {
 public:
  ModelMirrorUser(Simulation& simulation, Node& node, Rank rank, harness::MemoryOutbox& outbox);

  // It reads its records only when it acts.
  void take(const wire::Record& record);
  void act();
  void leave();  // as MPI_Finalize does

 private:
  enum class Stage : std::uint8_t {
    kOpening,
    kIdle,
    kDrawing,
    kReading,
    kRepairing,
    kHalfWay,
    kUnlocking,
    kStopped,  // for good
  };

  template <wire::Plain Body>
  void post(const Body& body) {
    outbox_.post(rank_, *target_, body);
  }
  void hear(const wire::Record& record);
  void operate(wire::Action action, std::size_t cell, std::int64_t operand = 0);
  void sync(wire::Purpose purpose, Stage next);
  void begin();
  void go_on();
  void after_reading();
  void end();
  void check_wait() const;
  void pause();

  Simulation& simulation_;
  Node& node_;
  const Rank rank_;
  harness::MemoryOutbox& outbox_;
  const std::size_t name_;
  MirrorChecker::History& history_;

  Buffer unread_;
  std::optional<Rank> target_;
  protocol::Outlook outlook_;
  protocol::OriginEpoch epoch_{0, true};
  protocol::OriginEpoch::Call call_;
  Stage stage_ = Stage::kOpening;
  Time called_at_;
  Time paused_until_ = -1h;
  std::uint64_t revocations_ = 0;
  std::vector<std::int64_t> fetched_;
  wire::ReportId reported_ = 0;  // in this epoch
  std::int64_t least_ = 0;       // of its counter, when it began
  // Of its own cell.
  std::int64_t own_issued_ = 0;
  std::int64_t own_least_ = 0;
};

}  // namespace tidelock::simulator
