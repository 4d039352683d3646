// Copies all that a server knows of one target to another server, for mirrored windows. Such a
// target has no gate, no overlap and no plain stores.
#include "base/archive.hpp"
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {

void Batches::archive(Archive& io) {
  io.array(slots_);
  io.array(free_);
  io(added_);
}

void Tile::archive(Archive& io) {
  io.array(marks_);
  io(saved_marks_, weight_, most_marks_, most_weight_);
  if (!io.pass(overwritten_ != nullptr)) return;
  if (io.is_reading()) overwritten_ = std::make_unique<Bitmap>();
  io(*overwritten_);
}

void Tiles::archive(Archive& io) {
  io.map(groups_, [&](auto& group) {
    for (Tile& tile : group) tile.archive(io);
  });
}

void Ledger::archive(Archive& io) {
  batches_.archive(io);
  tiles_.archive(io);
  io(folded_batches_, reported_batches_, reported_, accounts_, blocks_, removed_, horizon_,
     report_ids_);
  log_.resize(io.pass(log_.size()));
  for (Entry& entry : log_) io(entry);
  const std::size_t reports = io.pass(reports_.size());
  for (std::size_t i = 0; i < reports; ++i) io(io.is_reading() ? keep({}) : *reports_[i]);
}

void Server::archive(Archive& io, Rank rank, ContextId window) {
  Target& target = *find_target(rank, window);
  invariant(target.doomed.empty(), "a target is handed over between long jobs");
  target.ledger.archive(io);
  io(target.exclusive_until, target.hold_up, target.contended_since);
  io.array(target.unheard);
  RepairWait& wait = target.repair_wait;
  io(wait.refusals, wait.until, wait.overtaken_at);
  std::vector<Rank> told(wait.told.begin(), wait.told.end());
  io.array(told);
  wait.told.insert(told.begin(), told.end());

  std::vector<Epoch*> epochs;
  for (LockQueue::List* list : {&target.lock.holders(), &target.lockless, &target.lock.waiters()}) {
    for (Epoch& epoch : *list) epochs.push_back(&epoch);
  }
  epochs.resize(io.pass(epochs.size()));
  for (Epoch* epoch : epochs) archive_epoch(io, target, epoch);
  for (const auto& report : target.ledger.reports()) io(origins_[report->summary.origin].failed);

  target.answers.resize(io.pass(target.answers.size()));  // which wait for a dying holder
  for (Answer& answer : target.answers) io(answer.origin, answer.query);
  if (!io.is_reading()) return;

  // The dates of earlier epochs stay behind, so every machine is asked again.
  for (Beginnings* dates : {&target.arrived, &target.granted, &target.locked, &target.released}) {
    dates->note(kOwnMachine, host_.lease_time());
  }
  if (target.contended_since) watch(target);
  schedule(target);
}

// `epoch` is null if it is to be read.
void Server::archive_epoch(Archive& io, Target& target, Epoch* epoch) {
  const Rank origin = io.pass(epoch != nullptr ? epoch->origin : 0);
  const wire::Lock lock = io.pass(
      epoch != nullptr ? wire::Lock{.epoch = epoch->id, .mode = epoch->mode} : wire::Lock{});
  const Epoch::State state = io.pass(epoch != nullptr ? epoch->state : Epoch::State{});
  const bool is_held_back = io.pass(epoch != nullptr && epoch->as_held.is_linked());
  if (epoch == nullptr) {
    epoch = add_epoch(target, origin, lock);
    if (state == Epoch::State::kUnlocked) {
      target.lockless.push_back(*epoch);
    } else {
      target.lock.enqueue(*epoch);
      if (state != Epoch::State::kWaiting) target.lock.grant(*epoch);
    }
    epoch->state = state;
    if (is_held_back) target.backed_up.push_back(*epoch);
  }
  Epoch& its = *epoch;
  io(its.remote, its.far, its.cause, its.dying, its.seen, its.unseen, its.source, its.arrived_by,
     its.delivered_by, its.acted_by, its.wanted_at, its.asked, its.waits_to_write, its.writer,
     its.rejected, its.ever_rejected, its.rejecting, its.answered, its.applied, its.arrived_whole,
     its.delivery, its.since, its.last_used, its.last_served, its.named);
  io.array(its.parked);
  paused_ -= its.from->paused ? 1 : 0;
  io(its.from->stopped, its.from->paused, its.from->failed);
  paused_ += its.from->paused ? 1 : 0;
  if (io.is_reading() && its.dying) ++target.dying;
}

const Epoch* Server::sole_holder(Rank rank, ContextId window) {
  LockQueue& lock = find_target(rank, window)->lock;
  return lock.holding() == 1 ? &lock.holders().front() : nullptr;
}

// An exclusive holder that has saved something may be in the middle of an update, so it leaves a
// report even without ranges.
static bool would_leave_report(const Epoch& holder) {
  return holder.writer.first != 0 ||
         (holder.exclusive() && holder.applied && holder.writer.acknowledged != 0);
}

Server::Legacy Server::legacy(Rank rank, ContextId window) {
  Target& target = *find_target(rank, window);
  Legacy legacy{target.ledger.reports().size(), target.ledger.newest()};
  for (const Epoch& holder : target.lock.holders())
    legacy.has_updates |= would_leave_report(holder);
  return legacy;
}

// A flush that has been answered counts as saved.
std::vector<KeptReport> Server::last_reports(Rank rank, ContextId window, bool is_undone) {
  Target& target = *find_target(rank, window);
  Ledger& ledger = target.ledger;
  for (Epoch& holder : target.lock.holders()) {
    is_undone ? ledger.save(holder.writer)
              : ledger.confirm(holder.writer, holder.writer.acknowledged);
    if (would_leave_report(holder))
      ledger.file(holder.writer, holder.origin, Cause::kFailed, false, allowance_);
  }
  std::vector<KeptReport> kept;
  for (const auto& report : ledger.reports()) {
    kept.push_back({report->summary.origin, report->summary.cause});
    Ledger::Reader reader(ledger, report);
    for (bool is_done = false; !is_done;) {
      std::vector<wire::Ranges> ranges;
      is_done = reader.read(ranges, allowance_ = kSlice);
      std::ranges::copy(ranges, std::back_inserter(kept.back().ranges));
    }
  }
  return kept;
}

// The ledger is told of writes that give the same flags.
void Server::take_report(Rank rank, ContextId window, const KeptReport& report) {
  Ledger& ledger = find_target(rank, window)->ledger;
  Writer writer;
  for (const auto& [run, flags] : report.ranges) {
    if ((flags & wire::kInDoubt) != 0) ledger.record(writer, run);
  }
  writer.acknowledge(1);
  for (const auto& [run, flags] : report.ranges) {
    if ((flags & wire::kInDoubt) == 0) ledger.record(writer, run);
  }
  ledger.file(writer, report.origin, report.cause, true, allowance_);
  for (const auto& [run, flags] : report.ranges) {
    if ((flags & wire::kRewritten) != 0) ledger.record_saved(run);
  }
}

}  // namespace tidelock::protocol
