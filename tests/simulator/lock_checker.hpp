// Checks the promises about locks, writes and reports. It is every window's memory, so it sees each
// byte as it lands, and it compares that with what the ranks are told.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/observation.hpp"
#include "protocol/origin/origin_epoch.hpp"
#include "protocol/rma/memory.hpp"
#include "simulator/plan.hpp"
#include "wire/rma.hpp"

namespace tidelock::simulator {

class Simulation;
using protocol::Failure;

inline constexpr ContextId kWindow = 1;
inline constexpr std::int64_t kCellBytes = 8;
inline constexpr std::size_t kCells = 48;
inline constexpr std::int64_t kWindowBytes = kCells * kCellBytes;

std::vector<std::size_t> cells_of(std::span<const Run> runs);

// Counts the checker's observations, so that it orders those of one instant too.
using Moment = std::uint64_t;

struct EpochRecord;

struct OperationRecord {
  EpochRecord* epoch = nullptr;
  wire::Action action{};
  // The first run is one block, so its stride is free to carry the operation's number to the
  // memory.
  std::array<Run, 2> runs;
  std::uint64_t value = 0;     // put in, added to or swapped into every cell
  std::uint64_t expected = 0;  // by a compare-and-swap
  std::pair<Time, Moment> issued;
  Moment applied = 0;
  bool wrote = false;
  bool staged = false;  // in a gate, so the engine may only look whether it has been stored
  std::vector<std::uint64_t> before;  // the cells, when it was applied

  std::vector<std::size_t> cells() const { return cells_of(runs); }
  std::vector<std::uint64_t> operand() const;
};

struct EpochRecord {
  wire::EpochId id = 0;
  Rank origin = 0;
  Rank target = 0;
  bool exclusive = false;
  Time began_at{};
  Moment began = 0;
  Time known_start{};  // earlier than began_at, if its machine had slept and could not yet know
  std::set<Rank> known_failed;  // to its origin, when it began
  std::vector<OperationRecord*> operations;

  // Each of these is a number of operations from the start of the epoch.
  std::vector<std::size_t> flushes{0};
  std::size_t applied = 0;
  std::size_t confirmed = 0;            // by a flush that has returned success, or is about to
  std::size_t saved = 0;                // by one that has
  std::optional<std::size_t> saveable;  // a report has said that no more will be

  bool unlock_sent = false;
  bool stopped_waiting = false;  // because its origin's intent was overtaken
  bool reclaimed = false;
  bool superseded = false;  // an epoch that conflicts with it has acted since it did
  Failure outcome = Failure::kNone;
  Moment failed = 0;
  Time failed_at{};
};

struct HeardReport {
  wire::Report head;
  std::vector<wire::Range> ranges;
};

struct Question {
  Rank target = 0;
  Moment asked = 0;
  std::vector<HeardReport> answer;
};

class LockChecker {
 public:
  explicit LockChecker(Simulation& simulation) : simulation_(simulation) {}

  // From ranks.
  EpochRecord& begin_epoch(Rank origin, Rank target, wire::Mode mode);
  OperationRecord& draw_operation(EpochRecord& epoch);
  void fetched(const EpochRecord& epoch, std::size_t read, Bytes data);
  void saved(EpochRecord& epoch, std::size_t reads_answered);
  void failed(EpochRecord& epoch, Failure outcome);
  void told(Rank origin, Rank target, wire::ReportId report);
  void repairing(const EpochRecord& epoch, wire::ReportId through);
  Question ask(Rank target) { return {target, ++moment_}; }
  void answered(const Question& question);

  // From ranks in gates. `before` is empty for a put, and `after` if nothing is written.
  wire::Gate& gate_of(Rank rank) { return *targets_[rank].gate; }
  std::vector<std::uint64_t> load(Rank rank, std::span<const Run> runs);
  void applied_in_gate(const OperationRecord& operation, std::span<const std::uint64_t> before,
                       std::span<const std::uint64_t> after);
  void set_staged(std::span<const OperationRecord* const> operations, bool staged);

  // From engines.
  std::unique_ptr<protocol::Memory> open_memory(Rank rank);
  void owner_ended(Rank rank) { targets_[rank].lost = true; }
  bool is_lost(Rank rank) { return targets_[rank].lost; }
  void lock_event(const protocol::LockEvent& event);

  // No running rank has been blocked for longer than the faults allow.
  void check_waits();

 private:
  class Window;

  struct Report {
    Rank origin = 0;
    protocol::Cause cause{};
    EpochRecord* epoch = nullptr;  // null if the holder left nothing to report
    Moment filed = 0;
    bool may_doubt = false;
    bool late = false;  // of an abandoned unlock, which had let the lock pass on
  };

  struct Target {
    std::array<std::uint64_t, kCells> cells{};  // as the applied operations leave them
    std::unique_ptr<wire::Gate> gate;
    std::array<std::vector<const OperationRecord*>, kCells> writers;
    std::vector<EpochRecord*> acting;      // have acted, and are not superseded
    std::pair<Time, Moment> newest_start;  // of an epoch that has acted
    std::pair<Time, Moment> newest_true_start;
    std::set<Rank> known_failed;  // to an epoch that has acted
    std::vector<Report> reports;
    wire::ReportId repaired = 0;  // some holder has asked to retire those up to here
    std::map<Rank, wire::ReportId> told;
    bool lost = false;
  };

  // lock_checker.cpp
  OperationRecord& touch(Rank rank, std::span<const Run> runs);
  void check_may_act(const OperationRecord& operation, Target& target);
  void write(Rank rank, std::span<const Run> runs, const std::byte* packed);
  bool has_excuse(Rank origin, Rank target, Time since) const;

  // report_checker.cpp
  void check_report(const Target& target, const Question& question, const HeardReport& heard);
  void check_rewritten(const Target& target, const Question& question, const EpochRecord& epoch,
                       std::size_t cell, bool flagged) const;

  Simulation& simulation_;
  Moment moment_ = 0;
  Time patient_until_{};
  Time held_up_until_{};  // by a rank's intent
  std::deque<EpochRecord> epochs_;
  std::deque<OperationRecord> operations_;
  std::map<Rank, Target> targets_;
};

}  // namespace tidelock::simulator
