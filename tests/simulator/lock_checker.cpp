// Exclusion, saved writes, errors and waiting.
#include "simulator/lock_checker.hpp"

#include "simulator/model_gate.hpp"
#include "simulator/simulation.hpp"

namespace tidelock::simulator {

using wire::Action;

namespace {

std::string name(const EpochRecord& epoch) {
  return fmt::format("epoch {} of rank {} on rank {}", epoch.id, epoch.origin, epoch.target);
}

// Its unlock may have arrived, whether or not the answer got back.
bool may_have_left_quietly(const EpochRecord& epoch) {
  return epoch.unlock_sent && epoch.applied == epoch.operations.size();
}

// Whether `late` spoils a write to the same cell whose rank may have known that its epoch had
// failed.
bool undoes(const OperationRecord& late, const OperationRecord& earlier) {
  const EpochRecord& epoch = *late.epoch;
  return epoch.failed != 0 && earlier.issued >= std::pair(epoch.failed_at, epoch.failed) &&
         (late.action == Action::kPut || earlier.action == Action::kPut);
}

}  // namespace

std::vector<std::size_t> cells_of(std::span<const Run> runs) {
  std::vector<std::size_t> found;
  for (const Run& run : runs) {
    for (std::int64_t block = 0; block < run.count; ++block) {
      for (std::int64_t byte = 0; byte < run.length; byte += kCellBytes) {
        found.push_back((run.offset + block * run.stride + byte) / kCellBytes);
      }
    }
  }
  return found;
}

std::vector<std::uint64_t> OperationRecord::operand() const {
  std::vector<std::uint64_t> words(action == Action::kGet ? 0 : cells().size(), value);
  if (action == Action::kCompareSwap) words.resize(2 * words.size(), expected);
  return words;
}

class LockChecker::Window final : public protocol::Memory {
 public:
  Window(LockChecker& checker, Rank rank) : Memory(nullptr), checker_(checker), rank_(rank) {}

  Result read(std::span<const Run> runs, std::byte* packed) override {
    const bool looks = checker_.operations_.at(runs[0].stride).staged;
    if (looks) checker_.simulation_.statistics.count("stores looked for by the engine");
    for (const std::uint64_t cell :
         looks ? checker_.load(rank_, runs) : checker_.touch(rank_, runs).before) {
      packed = wire::put(packed, cell);
    }
    return Result::kDone;
  }

  Result inspect(std::span<const Run> runs, std::byte* packed) override {
    gather(packed, checker_.targets_[rank_].cells.data(), runs);
    return Result::kDone;
  }

  Moved write(std::span<const Run> runs, const std::byte* packed) override {
    require(!checker_.operations_.at(runs[0].stride).staged, "the engine made a rank's store");
    checker_.write(rank_, runs, packed);
    return {};
  }

  std::unique_ptr<protocol::GateSite> make_gate() override {
    std::unique_ptr<wire::Gate>& gate = checker_.targets_[rank_].gate;
    gate = std::make_unique<wire::Gate>();
    return std::make_unique<ModelGate>(checker_.simulation_, rank_, *gate);
  }

 private:
  LockChecker& checker_;
  const Rank rank_;
};

std::unique_ptr<protocol::Memory> LockChecker::open_memory(Rank rank) {
  return std::make_unique<Window>(*this, rank);
}

EpochRecord& LockChecker::begin_epoch(Rank origin, Rank target, wire::Mode mode) {
  EpochRecord& epoch = epochs_.emplace_back(EpochRecord{epochs_.size() + 1, origin, target,
                                                        mode == wire::Mode::kExclusive,
                                                        simulation_.scheduler.now(), ++moment_});
  epoch.known_start = simulation_.nodes[simulation_.plan.job.machine_of[origin]].known_time();
  simulation_.scheduler.trace("{} begins", name(epoch));
  return epochs_.back();
}

OperationRecord& LockChecker::draw_operation(EpochRecord& epoch) {
  Random& random = simulation_.random;
  const auto cells = [&](std::int64_t low, std::int64_t high) {
    return (low + static_cast<std::int64_t>(random.below(high - low + 1))) * kCellBytes;
  };
  const Run block{cells(0, 19), cells(1, 4), 1, static_cast<std::int64_t>(operations_.size())};
  const Run column{cells(24, 33), cells(1, 2), cells(1, 3) / kCellBytes, cells(3, 5)};
  OperationRecord& operation = operations_.emplace_back(OperationRecord{
      .epoch = &epoch,
      .action = random.pick({Action::kPut, Action::kPut, Action::kAccumulate, Action::kGet,
                             Action::kGetAccumulate, Action::kCompareSwap}),
      .runs = {block, column},
      .value = random.below(~std::uint64_t{0}),
      .issued = {simulation_.scheduler.now(), moment_}});
  operation.expected = targets_[epoch.target].cells[operation.cells()[0]];
  epoch.operations.push_back(&operation);
  return operation;
}

// Called for each access to memory. An operation that reads and then writes comes here twice.
OperationRecord& LockChecker::touch(Rank rank, std::span<const Run> runs) {
  OperationRecord& operation = operations_.at(runs[0].stride);
  EpochRecord& epoch = *operation.epoch;
  if (operation.applied == moment_ && !operation.wrote) return operation;
  require(operation.applied == 0, "an operation of {} was applied twice", name(epoch));
  require(epoch.target == rank && epoch.operations[epoch.applied++] == &operation,
          "an operation of {} was applied out of place", name(epoch));
  require(std::ranges::equal(std::as_bytes(runs), wire::bytes_of(operation.runs)),
          "an operation of {} touched other bytes than it named", name(epoch));
  Target& target = targets_[rank];
  check_may_act(operation, target);
  operation.applied = ++moment_;
  for (const std::size_t cell : operation.cells()) operation.before.push_back(target.cells[cell]);
  if (std::ranges::count(target.acting, &epoch) == 0) target.acting.push_back(&epoch);
  target.newest_start = std::max(target.newest_start, {epoch.known_start, epoch.began});
  target.newest_true_start = std::max(target.newest_true_start, {epoch.began_at, epoch.began});
  simulation_.scheduler.trace("{} applies operation {}", name(epoch), epoch.applied);
  return operation;
}

void LockChecker::check_may_act(const OperationRecord& operation, Target& target) {
  const EpochRecord& epoch = *operation.epoch;
  // Only the lease stops a late get, whose bytes go nowhere.
  const bool is_get = operation.action == Action::kGet;
  const bool only_by_messages = is_get || simulation_.plan.outside_news == Plan::OutsideNews::kNone;
  const auto newest = only_by_messages ? target.newest_start : target.newest_true_start;
  require(!target.lost, "{} acted on a dead rank's window", name(epoch));
  require(!epoch.reclaimed && !epoch.superseded, "{} acted after losing its lock", name(epoch));
  require(epoch.outcome != Failure::kUnseenReport, "{} acted although it was refused", name(epoch));
  require(epoch.failed == 0 || (is_get && simulation_.plan.late_gets) ||
              newest < std::pair(epoch.failed_at, epoch.failed),
          "{} acted after an epoch that began after it had failed", name(epoch));
  require(!target.known_failed.contains(epoch.origin),
          "{} acted after an epoch that knew of its origin's failure", name(epoch));
  for (const Rank failed : epoch.known_failed) {
    if (failed == epoch.origin || !target.known_failed.insert(failed).second) continue;
    simulation_.statistics.count("epochs that knew of a failure");
  }
  for (const EpochRecord* other : target.acting) {
    require(other == &epoch || !epoch.known_failed.contains(other->origin) || other->reclaimed ||
                may_have_left_quietly(*other),
            "{} knew of a failure, and acted before the report of {}", name(epoch), name(*other));
  }
  std::erase_if(target.acting, [&](EpochRecord* other) {
    if (other == &epoch) return false;
    if (!epoch.exclusive && !other->exclusive && other->origin != epoch.origin) return false;
    require(other->reclaimed || may_have_left_quietly(*other), "{} acted while {} held the lock",
            name(epoch), name(*other));
    return other->superseded = true;
  });
  // A shared holder is not interrupted by the reclaim of another shared one.
  for (wire::ReportId id = std::max(target.repaired, target.told[epoch.origin]);
       id < target.reports.size(); ++id) {
    if (target.reports[id].late && epoch.began < target.reports[id].filed) continue;
    const EpochRecord* lost = target.reports[id].epoch;
    require(!epoch.exclusive && (lost == nullptr || !lost->exclusive),
            "{} acted without being told of report {}", name(epoch), id + 1);
  }
}

void LockChecker::write(Rank rank, std::span<const Run> runs, const std::byte* packed) {
  OperationRecord& operation = touch(rank, runs);
  Target& target = targets_[rank];
  const bool adds =
      operation.action == Action::kAccumulate || operation.action == Action::kGetAccumulate;
  const std::vector<std::size_t> cells = operation.cells();
  Bytes bytes(packed, cells.size() * kCellBytes);
  for (const std::size_t cell : cells) {
    require(operation.action != Action::kGet && (operation.action != Action::kCompareSwap ||
                                                 target.cells[cell] == operation.expected),
            "{} wrote where it should only have read", name(*operation.epoch));
    target.cells[cell] = operation.value + (adds ? target.cells[cell] : 0);
    require(wire::take<std::uint64_t>(bytes) == target.cells[cell],
            "an element of {} was not applied whole", name(*operation.epoch));
    const auto is_undone = [&](const OperationRecord* earlier) {
      return undoes(operation, *earlier);
    };
    require(simulation_.plan.outside_news != Plan::OutsideNews::kAllowed ||
                std::ranges::none_of(target.writers[cell], is_undone),
            "{} undid a write that was issued after it had failed", name(*operation.epoch));
    target.writers[cell].push_back(&operation);
  }
  operation.wrote = true;
}

std::vector<std::uint64_t> LockChecker::load(Rank rank, std::span<const Run> runs) {
  std::vector<std::uint64_t> values;
  for (const std::size_t cell : cells_of(runs)) values.push_back(targets_[rank].cells[cell]);
  return values;
}

void LockChecker::applied_in_gate(const OperationRecord& operation,
                                  std::span<const std::uint64_t> before,
                                  std::span<const std::uint64_t> after) {
  const Rank rank = operation.epoch->target;
  const OperationRecord& applied = touch(rank, operation.runs);
  require(before.empty() || std::ranges::equal(before, applied.before),
          "{} acted on bytes that the window no longer held", name(*operation.epoch));
  if (after.empty()) return;
  write(rank, operation.runs, std::as_bytes(after).data());
}

void LockChecker::set_staged(std::span<const OperationRecord* const> operations, bool staged) {
  for (const OperationRecord* each : operations)
    operations_.at(each->runs[0].stride).staged = staged;
}

void LockChecker::fetched(const EpochRecord& epoch, std::size_t read, Bytes data) {
  for (const OperationRecord* operation : epoch.operations) {
    if (!wire::reads(operation->action) || read-- != 0) continue;
    return require(std::ranges::equal(data, std::as_bytes(std::span(operation->before))),
                   "{} fetched bytes that the window did not hold", name(epoch));
  }
  require(false, "{} fetched more than it asked for", name(epoch));
}

void LockChecker::saved(EpochRecord& epoch, std::size_t reads_answered) {
  epoch.saved = epoch.operations.size();
  simulation_.scheduler.trace("{} has saved {} operations", name(epoch), epoch.saved);
  require(epoch.applied == epoch.saved, "{} was told of success before its writes were applied",
          name(epoch));
  for (const OperationRecord* operation : epoch.operations) {
    reads_answered -= wire::reads(operation->action) ? 1 : 0;
    require(operation->wrote || operation->action == Action::kGet ||
                operation->action == Action::kCompareSwap,
            "{} was told of success for a write that never landed", name(epoch));
  }
  require(reads_answered == 0, "{} was told of success before its reads had returned", name(epoch));
  require(epoch.saved <= epoch.saveable.value_or(epoch.saved),
          "{} saved writes that a report had given up", name(epoch));
}

bool LockChecker::has_excuse(Rank origin, Rank target, Time since) const {
  const std::vector<MachineId>& home = simulation_.plan.job.machine_of;
  const Excuses& excuses = simulation_.excuses;
  if (excuses.rank_was_held_up(origin)) return true;
  if (!excuses.for_losing_patience() && !simulation_.nodes[home[origin]].is_gone()) return false;
  return excuses.rank_was_halted(origin, since) ||
         excuses.for_losing_contact(home[origin], home[target], since) ||
         excuses.for_losing_contact(home[target], home[origin], since);
}

void LockChecker::failed(EpochRecord& epoch, Failure outcome) {
  constexpr std::array kNames{"success", "PROC_FAILED", "UNREACHABLE", "LOCK_LOST",
                              "LOCK_RECLAIMED"};
  const char* error = kNames[static_cast<int>(outcome)];
  epoch.outcome = outcome;
  epoch.failed = ++moment_;
  epoch.failed_at = simulation_.scheduler.now();
  simulation_.scheduler.trace("{} fails with {}", name(epoch), error);
  simulation_.statistics.count(error);
  const auto is_out = [&](Rank rank) {
    return simulation_.ranks[rank].has_ended() ||
           simulation_.membership.expelled()[simulation_.plan.job.machine_of[rank]];
  };
  if (outcome == Failure::kTargetFailed) {
    require(is_out(epoch.target) || is_out(epoch.origin), "{} was told that a live rank had failed",
            name(epoch));
  } else if (outcome == Failure::kUnseenReport) {
    require(epoch.applied == 0, "{} was refused after it had acted", name(epoch));
    require(!targets_[epoch.target].reports.empty(), "{} was told of no report", name(epoch));
  } else if (outcome == Failure::kLockLost && epoch.stopped_waiting) {
    simulation_.statistics.count("waits given up by overtaken ranks");
    require(simulation_.excuses.for_overtaking(epoch.origin, epoch.began_at),
            "{} gave up its wait for no reason", name(epoch));
  } else {
    require(has_excuse(epoch.origin, epoch.target, epoch.began_at),
            "{} failed with {} for no reason", name(epoch), error);
  }
}

void LockChecker::lock_event(const protocol::LockEvent& event) {
  if (event.kind != protocol::LockEvent::Kind::kReclaimed) return;
  simulation_.scheduler.trace("rank {} reclaims its lock from rank {}: cause {}, {} bytes",
                              event.target, event.origin, static_cast<int>(event.cause),
                              event.bytes);
  simulation_.statistics.count("reclaims");
  require(
      event.cause != protocol::Cause::kHeldTooLong || event.idle >= simulation_.plan.job.hold_limit,
      "rank {} held its lock too long, but was idle for less", event.origin);
  require(event.cause != protocol::Cause::kPaused || simulation_.has_window_handler(),
          "rank {} lost its lock for a pause, in a job with no handler", event.origin);
  const Time now = simulation_.scheduler.now();
  const std::vector<MachineId>& home = simulation_.plan.job.machine_of;
  for (const Fault& fault : simulation_.plan.faults) {
    if (!fault.is_fatal() || fault.at > now || !fault.machines[home[event.origin]]) continue;
    simulation_.statistics.note("dead machine's lock reclaimed after, s", seconds(now - fault.at));
  }
  // An abandoned unlock is reported when its origin next runs, which may be long after the fault.
  const Time since =
      event.unlocked != 0 ? epochs_.at(event.unlocked - 1).began_at : now - event.idle;
  // The engine reclaims first, and only then says that it has expelled the holder's machine.
  simulation_.scheduler.after(0s, [=, this] {
    require(simulation_.ranks[event.origin].has_ended() ||
                has_excuse(event.origin, event.target, since),
            "rank {} lost its lock on rank {} for no reason", event.origin, event.target);
  });

  Target& target = targets_[event.target];
  const bool process_alone =
      event.cause == protocol::Cause::kPaused || event.cause == protocol::Cause::kHeldTooLong ||
      (event.cause == protocol::Cause::kFailed && simulation_.ranks[event.origin].has_ended() &&
       !simulation_.excuses.path_was_disturbed(home[event.origin], home[event.target], now));
  Report report{event.origin, event.cause, nullptr, ++moment_, !process_alone};
  if (event.unlocked != 0) {
    EpochRecord& epoch = epochs_.at(event.unlocked - 1);
    require(epoch.outcome == Failure::kUnreachable && may_have_left_quietly(epoch),
            "{} was reported after its unlock, but had not been abandoned", name(epoch));
    simulation_.statistics.count("abandoned unlocks reported");
    epoch.flushes.push_back(epoch.applied);
    epoch.reclaimed = report.late = true;
    report.epoch = &epoch;
    return target.reports.push_back(report);
  }
  // The event names no epoch: it is the origin's last to have acted, unless that had left.
  for (EpochRecord* epoch : target.acting) {
    if (epoch->origin != event.origin || epoch->reclaimed) continue;
    if (event.bytes == 0 && may_have_left_quietly(*epoch)) continue;
    report.epoch = epoch;
    epoch->reclaimed = true;
  }
  require(report.epoch != nullptr || event.bytes == 0,
          "a report on rank {} has bytes that rank {} never wrote", event.target, event.origin);
  target.reports.push_back(report);
}

void LockChecker::check_waits() {
  const Time now = simulation_.scheduler.now();
  if (std::ranges::any_of(simulation_.nodes, &Node::is_patient)) {
    patient_until_ = simulation_.excuses.end_of_patience();
  } else {
    patient_until_ = std::min(patient_until_, now);
  }
  if (simulation_.plan.nesting != Plan::Nesting::kNone &&
      std::ranges::any_of(simulation_.ranks, &ModelRank::holds_up_other_kind)) {
    held_up_until_ = now;
  }
  for (const Rank origin : simulation_.plan.origins) {
    const ModelRank& rank = simulation_.ranks[origin];
    if (!rank.is_running() || !rank.blocked_since()) continue;
    const Time called = *rank.blocked_since();
    if (rank.awaits_slow_first_dial()) continue;
    require(now <= simulation_.excuses.deadline_for_call(
                       std::max({called, patient_until_, held_up_until_})),
            "rank {} has been blocked since {:.3f}", origin, seconds(called));
  }
}

}  // namespace tidelock::simulator
