#include "simulator/later_rank.hpp"

#include <csignal>

#include "simulator/simulation.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::simulator {

using Ending = WorldScript::Ending;

LaterRank::LaterRank(Simulation& simulation, Node& node, Rank rank_id, const WorldScript& script)
    : rank(rank_id),
      simulation_(simulation),
      node_(node),
      script_(script),
      own_(node.directory().world(node.directory().world_of(rank))) {}

bool LaterRank::is_alive() const { return !ended_ && !node_.is_gone(); }

void LaterRank::start() {
  started_at_ = simulation_.scheduler.now();
  post(wire::Attach{});
  if (script_.tolerant) post(wire::Note{wire::Milestone::kTolerant});
  if (script_.tolerant) post(wire::Note{wire::Milestone::kNoticed});
  post(wire::Note{wire::Milestone::kCommunicates});
  if (simulation_.plan.saves != Plan::Saves::kNone) saver.emplace(simulation_, node_, rank, outbox);
  if (simulation_.plan.mirrors != Plan::Saves::kNone)
    mirror_user_.emplace(simulation_, node_, rank, outbox);
  step();
}

void LaterRank::end_process(int wait_status) {
  if (std::exchange(ended_, true)) return;
  simulation_.scheduler.after(simulation_.random.between(0s, 1ms), [=, this] {
    node_.run([=, this] {
      reaped_ = true;
      node_.machine().rank_ended(rank, wait_status);
    });
  });
}

void LaterRank::step() {
  if (ended_) return;
  const Buffer records = std::exchange(inbox_, {});
  for (Bytes rest = records.view(); const auto record = wire::take_record(rest);) hear(record);
  if (!aborting_) act();
  node_.run([this] {
    protocol::Machine& machine = node_.machine();
    machine.data().outboxes().drain(machine.turn(), rank,
                                    protocol::DataPath::Reach::kUntilCongested);
    require(outbox.refused == 0, "the engine refused a record of rank {}", rank);
  });
  simulation_.scheduler.after(simulation_.random.between(1ms, 20ms),
                              [this] { node_.when_running([this] { step(); }); });
}

void LaterRank::hear(const wire::Record& record) {
  using wire::Kind;
  const Rank source = record.header.source;
  simulation_.later.check_concerns(node_, rank, record);
  if (mirror_user_) mirror_user_->take(record);
  if (record.header.kind == Kind::kMessage) {
    require(record.as<std::uint64_t>() == ++received_[source],
            "a message from rank {} to {} was lost, repeated or reordered", source, rank);
  } else if (record.header.kind == Kind::kFates) {
    node_.read_fates(rank, record, failures_heard_, [this](Rank other) {
      require(failed_.insert(other).second, "rank {} heard of a failure twice", rank);
    });
  } else if (record.header.kind == Kind::kRevokeContext) {
    require(revoked_.insert(record.as<wire::RevokeContext>().value().context).second,
            "rank {} heard of a revocation twice", rank);
  } else if (record.header.kind == Kind::kMachineChanged) {
    const auto change = record.as<wire::MachineChanged>().value();
    if (change.reach >= wire::Reach::kCutOff) parted_.insert(change.machine);
    cut_off_ |= change.reach == wire::Reach::kCutOff;
  } else if (record.header.kind == Kind::kCheckpointResult) {
    saver->hear(record.as<wire::CheckpointResult>().value());
  } else if (record.header.kind == Kind::kAllFinalized) {
    simulation_.later.finalize_returned(node_, rank);
    released_ = true;
  }
}

bool LaterRank::is_lost(Rank other) const {
  return failed_.contains(other) || parted_.contains(node_.directory().machine_of(other));
}

// Its world's first rank revokes a context at once, which all must hear of, however late they
// start.
void LaterRank::act() {
  const bool is_odd_one = rank == own_.end - 1;
  if (released_) post(wire::Note{wire::Milestone::kLeft});
  if (released_) return end_process(is_odd_one && script_.ending == Ending::kExitCode ? 3 << 8 : 0);
  if (finalizing_) return;
  if (saver) saver->act();
  if (mirror_user_) mirror_user_->act();
  const ContextId revoked = wire::ids_of(own_.first).first;
  if (sent_ == 0 && rank == own_.first) post(wire::RevokeContext{revoked});
  const Time age = is_hurried_ ? script_.lasts : simulation_.scheduler.now() - started_at_;
  if (sent_ < kMessages && age * (kMessages - 1) >= script_.lasts * sent_) send_messages();
  if (is_odd_one && age >= script_.lasts / 2) {
    if (script_.ending == Ending::kAbort) return abort(false);
    if (script_.ending == Ending::kKill) return end_process(SIGKILL);
  }

  bool has_all = sent_ == kMessages && (revoked_.contains(revoked) || is_lost(own_.first));
  bool has_lost_any = false;
  for (Rank other = own_.first; other < own_.end; ++other) {
    has_all &= received_[other] == kMessages || is_lost(other);
    has_lost_any |= is_lost(other);
  }
  if (has_lost_any && !script_.tolerant) return meet_loss();
  if (!has_all && !is_lost(rank)) return;
  finalizing_ = true;
  if (mirror_user_) mirror_user_->leave();
  post(wire::Note{wire::Milestone::kFinalized});
}

// One that computes on is left to its engine, unless that is cut off and can end no world.
// Nor need an engine end a world whose lost ranks had finished behind a cut, unless it is an
// attempt.
void LaterRank::meet_loss() {
  const Time now = simulation_.scheduler.now();
  if (!lost_since_) lost_since_ = now;
  if (!script_.meets_errors) {
    if (now - *lost_since_ < 4s) return;
    require(!simulation_.later.is_calm(started_at_) || simulation_.outcome.may_be_ending(),
            "rank {} runs on after a loss, with no handler", rank);
    bool had_finished = !simulation_.plan.ensemble;
    for (Rank other = own_.first; other < own_.end; ++other)
      had_finished &= !is_lost(other) || simulation_.later.has_finished(node_, other);
    if (!cut_off_ && !had_finished) return;
  }
  abort(true);
}

void LaterRank::send_messages() {
  ++sent_;
  const auto send_to = [this](Rank other) {
    outbox.post({sizeof sent_, wire::Kind::kMessage, rank, other}, wire::bytes_of(sent_));
  };
  for (Rank other = own_.first; other < own_.end; ++other) send_to(other);
  if (own_.family == kFirstWorld) send_to(rank % simulation_.ranks.size());
}

void LaterRank::abort(bool follows_death) {
  aborting_ = true;
  const std::string reason = fmt::format("rank {} aborts its world", rank);
  post(wire::Abort{WorldScript::kAbortStatus, follows_death}, std::as_bytes(std::span(reason)));
}

}  // namespace tidelock::simulator
