// A model rank's epochs: what it sends, and what it makes of the answers.
#include "simulator/model_rank.hpp"
#include "simulator/world.hpp"

namespace tidelock::simulator {

using wire::Purpose;

Outcome ModelRank::obstacle() const {
  const Rank target = access_.record->target;
  if (knows_failed(rank) || knows_failed(target)) return Outcome::kTargetFailed;
  const auto machine = machines_.find(world_.plan.job.machine_of[target]);
  const bool is_live = machine == machines_.end() || machine->second.reach == wire::Reach::kLive;
  return is_live ? Outcome::kSuccess : Outcome::kUnreachable;
}

void ModelRank::end_epoch(Outcome outcome) {
  if (access_.error == Outcome::kSuccess) access_.error = outcome;
}

void ModelRank::follow_news() {
  if (access_.record == nullptr) return;
  if (knows_failed(rank)) return end_epoch(Outcome::kLockLost);
  end_epoch(obstacle());
  const auto machine = machines_.find(world_.plan.job.machine_of[access_.record->target]);
  if (machine != machines_.end() && machine->second.era != access_.era) {
    end_epoch(Outcome::kUnreachable);
    access_.abandoned = true;
  }
}

void ModelRank::lock() {
  Random& random = world_.random;
  const Rank target = world_.plan.draw_target(random, rank);
  const auto mode = random.chance(0.7) ? wire::Mode::kExclusive
                                       : random.pick({wire::Mode::kShared, wire::Mode::kSharedAll});
  const auto machine = machines_.find(world_.plan.job.machine_of[target]);
  access_ = {.record = &world_.locks.begin_epoch(rank, target, mode),
             .era = machine == machines_.end() ? 0 : machine->second.era};
  end_epoch(obstacle());
  if (access_.error != Outcome::kSuccess) return next(&ModelRank::fail, 30ms);

  const std::uint64_t number = ++messages_sent_[target];
  post_record({sizeof number, wire::Kind::kMessage, rank, target}, wire::bytes_of(number), {});
  if (random.chance(0.02)) post(rank, wire::RevokeContext{kWindow + 1 + random.below(20)});
  const bool far = world_.plan.job.machine_of[target] != world_.plan.job.machine_of[rank];
  post(target,
       wire::Lock{access_.record->id, kWindow, seen_[target], access_.era, mode, false, far});
  next(random.chance(0.25) ? &ModelRank::ask_reports : &ModelRank::work);
}

void ModelRank::work() {
  if (world_.random.chance(0.3)) poll();
  if (access_.error != Outcome::kSuccess) return fail();
  const std::uint64_t choice = world_.random.below(10);
  if (choice < 6 && access_.record->operations.size() < 12) {
    issue();
    next(&ModelRank::work);
  } else if (choice < 8) {
    sync(Purpose::kFlush, &ModelRank::flushed);
  } else {
    access_.record->unlock_sent = true;
    sync(Purpose::kUnlock, &ModelRank::unlocked);
  }
}

void ModelRank::issue() {
  const OperationRecord& operation = world_.locks.draw_operation(*access_.record);
  const std::vector<std::uint64_t> operand = operation.operand();
  std::vector<std::byte> tail(sizeof operation.runs + operand.size() * sizeof operand[0]);
  std::ranges::copy(std::as_bytes(std::span(operand)), wire::put(tail.data(), operation.runs));
  post(access_.record->target,
       wire::Operation{access_.record->id, static_cast<std::uint32_t>(operation.runs.size()),
                       operation.action, Element::kUint64, Operator::kSum},
       tail);
  ++access_.issued;
}

void ModelRank::sync(Purpose purpose, Step step) {
  post(access_.record->target, wire::Sync{access_.record->id, ++access_.issued, purpose});
  if (purpose == Purpose::kFlush)
    access_.record->flushes.push_back(access_.record->operations.size());
  await([this] { return access_.acked == access_.issued || access_.error != Outcome::kSuccess; },
        step);
}

void ModelRank::flushed() {
  next(access_.error == Outcome::kSuccess ? &ModelRank::confirm : &ModelRank::fail);
}

void ModelRank::confirm() {
  post(access_.record->target, wire::Confirm{access_.record->id, access_.issued});
  access_.record->confirmed = access_.record->operations.size();
  access_.confirm_position = posted_;
  next(&ModelRank::check_revocations);
}

void ModelRank::check_revocations() {
  if (revocations_ <= revocations_heard_) return flush_returns();
  await([this, due = revocations_] { return revocations_heard_ >= due; },
        &ModelRank::flush_returns);
}

void ModelRank::flush_returns() {
  if (access_.cut) world_.statistics.count("flushes that raced a revocation");
  if (access_.cut && access_.confirm_position > *access_.cut) {
    access_.record->confirmed = access_.record->saved;
    return fail();
  }
  world_.locks.saved(*access_.record, access_.reads_answered);
  if (!std::exchange(access_.repairing, false) || access_.error != Outcome::kSuccess) {
    return next(&ModelRank::work);
  }
  post(access_.record->target, wire::Repair{access_.record->id, access_.counted});
  world_.locks.repairing(*access_.record, access_.counted);
  sync(Purpose::kFlush, &ModelRank::flushed);
}

void ModelRank::unlocked() {
  const bool answered = access_.acked == access_.issued;
  if (answered ? access_.kept : access_.abandoned) {
    post(access_.record->target, wire::Sync{access_.record->id, access_.issued,
                                            answered ? Purpose::kRelease : Purpose::kAbandon});
  }
  if (!answered) return fail();
  world_.locks.saved(*access_.record, access_.reads_answered);
  world_.statistics.count("epochs completed");
  access_ = {};
  next(&ModelRank::idle);
}

void ModelRank::ask_reports() {
  EpochRecord& epoch = *access_.record;
  access_.question = world_.locks.ask(epoch.target);
  post(epoch.target, wire::Sync{epoch.id, ++access_.issued, Purpose::kProgress});
  post(epoch.target, wire::Query{epoch.id, epoch.id, kWindow, wire::Topic::kReports});
  await([this] { return !access_.question || access_.error != Outcome::kSuccess; },
        &ModelRank::reports_counted);
}

void ModelRank::reports_counted() {
  if (access_.error != Outcome::kSuccess) return fail();
  access_.repairing =
      access_.counted != 0 && access_.record->exclusive && world_.random.chance(0.3);
  if (!access_.repairing) return next(&ModelRank::work);
  sync(Purpose::kFlush, &ModelRank::flushed);
}

void ModelRank::fail() {
  const Rank target = access_.record->target;
  seen_[target] = std::max(seen_[target], access_.unseen);
  world_.locks.told(rank, target, seen_[target]);
  world_.locks.failed(*access_.record, access_.error);
  access_ = {};
  if (world_.plan.program != Plan::Program::kFatalErrors) return next(&ModelRank::idle);
  const std::string reason = fmt::format("rank {} met a fatal error", rank);
  world_.outcome.rank_aborting(reason);
  post(rank, wire::Abort{70}, std::as_bytes(std::span(reason)));
  await([] { return false; }, nullptr);
}

void ModelRank::hear_reply(const wire::Record& record) {
  using wire::Kind;
  const Kind kind = record.header.kind;
  if (kind == Kind::kRevoked) ++revocations_heard_;
  if (access_.record == nullptr || record.as<wire::EpochId>() != access_.record->id) return;
  if (kind == Kind::kRevoked) {
    access_.cut = record.as<wire::Revoked>().value().cut;
    return end_epoch(Outcome::kLockLost);
  }
  if (access_.error != Outcome::kSuccess) return;
  if (kind == Kind::kAck) {
    const auto ack = record.as<wire::Ack>().value();
    require(ack.rejected == 0, "a sound operation of rank {} was rejected", rank);
    access_.acked = ack.ticket;
    access_.kept = ack.kept != 0;
  } else if (kind == Kind::kData) {
    Bytes data = record.body;
    if (wire::take<wire::Data>(data).value().valid == 0) return;
    world_.locks.fetched(*access_.record, access_.reads_answered++, data);
  } else if (kind == Kind::kReport) {
    hear_report(record.body);
  } else if (kind == Kind::kGeometry) {
    end_epoch(Outcome::kTargetFailed);
  } else if (kind == Kind::kOver) {
    const auto over = record.as<wire::Over>().value();
    access_.unseen = over.newest;
    end_epoch(static_cast<Outcome>(over.ending));
  }
}

void ModelRank::hear_report(Bytes body) {
  const auto head = wire::take<wire::Report>(body).value();
  Question& question = access_.question.value();
  if (head.report != 0) {
    HeardReport& report = question.answer.emplace_back(HeardReport{head});
    while (const auto range = wire::take<wire::Range>(body)) report.ranges.push_back(*range);
    access_.counted = head.report;
    return;
  }
  const Rank target = access_.record->target;
  seen_[target] = std::max(seen_[target], access_.counted);
  world_.locks.told(rank, target, seen_[target]);
  world_.locks.answered(question);
  access_.question.reset();
}

}  // namespace tidelock::simulator
