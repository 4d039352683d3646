// A model rank's program: random epochs, run by the real OriginEpoch.
#include "simulator/model_rank.hpp"
#include "simulator/simulation.hpp"
#include "wire/ranges.hpp"

namespace tidelock::simulator {

using protocol::OriginEpoch;
using wire::Intent;
using wire::Purpose;

protocol::Outlook ModelRank::outlook(Rank target) const {
  protocol::Outlook outlook{.expelled = knows_failed(rank), .failed = knows_failed(target)};
  const auto machine = machines_.find(simulation_.plan.job.machine_of[target]);
  if (machine == machines_.end()) return outlook;
  outlook.reach = machine->second.reach;
  outlook.link_generation = machine->second.link_generation;
  return outlook;
}

void ModelRank::follow_news() {
  each_open_epoch([this] { post_to_target(epoch().hear(outlook(record_->target))); });
}

void ModelRank::lock() {
  Random& random = simulation_.random;
  const Rank target = simulation_.plan.draw_target(random, rank);
  const bool nests = simulation_.plan.nesting != Plan::Nesting::kNone;
  const Intent all = nests ? Intent::kAll : Intent::kNone;
  plan_nest(target, random.chance(nests ? 0.5 : 0.7) ? Intent::kExclusive
                                                     : random.pick({Intent::kNone, all}));
  begin_epoch();
}

void ModelRank::begin_epoch() {
  const Rank target = nest_.targets.front();
  nest_.targets.pop_front();
  const auto mode =
      nest_.intent == Intent::kExclusive ? wire::Mode::kExclusive : wire::Mode::kShared;
  const bool far = simulation_.plan.job.machine_of[target] != simulation_.plan.job.machine_of[rank];
  access_ = &accesses_.try_emplace(target, far).first->second;
  record_ = &simulation_.locks.begin_epoch(rank, target, mode);
  record_->known_failed = heard_failed_;
  reads_answered_ = 0;
  repairing_ = false;
  nest_.epochs.push_back(record_);
  nest_.epochs.size() == 1 ? enter_intent() : open_epoch();
}

wire::Revocation ModelRank::revocation_of(ContextId context) const {
  if (context < kFirstOfHalves || context >= wire::kFirstUniqueId) return {{context}};
  const auto last = static_cast<Rank>(simulation_.ranks.size() - 1);
  return {{context, context}, {{static_cast<Rank>(context % 2), last, 2}}};
}

// One of the whole job, or else one of the ranks that are odd or even like this one. That opens
// links, so it is left out where ranks are to use only one machine.
void ModelRank::revoke(ContextId choice) {
  const Plan& plan = simulation_.plan;
  const auto is_with_first = [&](Rank target) {
    return plan.job.machine_of[target] == plan.job.machine_of[plan.targets[0]];
  };
  const bool is_for_all = choice % 4 == 0 || std::ranges::all_of(plan.targets, is_with_first);
  const ContextId context = is_for_all ? choice : kFirstOfHalves + 2 * choice + rank % 2;
  const wire::Revocation revocation = revocation_of(context);
  post(rank, revocation.head, std::as_bytes(std::span(revocation.members)));
}

void ModelRank::open_epoch() {
  Random& random = simulation_.random;
  const Rank target = record_->target;
  const auto mode = record_->exclusive ? wire::Mode::kExclusive : wire::Mode::kShared;
  epoch().waive_question(simulation_.plan.outside_news != Plan::OutsideNews::kAllowed);
  epoch().open(record_->id, mode, false, outlook(target));
  if (epoch().failed()) return next(&ModelRank::fail, 30ms);

  // A message is its number, and then the failures that its sender knows of.
  const std::uint64_t number = ++messages_sent_[target];
  const std::vector<Rank> failed(heard_failed_.begin(), heard_failed_.end());
  const Bytes tail = std::as_bytes(std::span(failed));
  outbox.post(
      {static_cast<std::uint32_t>(sizeof number + tail.size()), wire::Kind::kMessage, rank, target},
      wire::bytes_of(number), tail);
  send_bulk(target);
  if (random.chance(0.02)) revoke(kWindow + 1 + random.below(20));
  if (epoch().lock().far == 0 && !access_->gate && random.chance(0.7)) {
    post(target, wire::Query{.window = kWindow, .topic = wire::Topic::kGate});
  }
  visit_ = {};
  access_->gate ? lock_in_gate() : begin_work();
}

void ModelRank::send_bulk(Rank target) {
  const auto& link = simulation_.plan.bottleneck;
  if (!link || !link->senders.contains(rank)) return;
  const std::vector<std::byte> ballast(wire::kMaxBodyBytes - sizeof(std::uint64_t));
  for (int i = 0; i < link->messages; ++i) {
    outbox.post({wire::kMaxBodyBytes, wire::Kind::kMessage, rank, target},
                wire::bytes_of(++messages_sent_[target]), ballast);
  }
}

void ModelRank::begin_work() {
  if (!epoch().granted()) announce();
  if (intent_.has_stopped_waiting()) stop_waiting(epoch().stop_waiting());
  next(simulation_.random.chance(0.25) ? &ModelRank::ask_reports : &ModelRank::work);
}

void ModelRank::announce() { post_to_target(epoch().announce(access_->gate.has_value())); }

void ModelRank::work() {
  if (simulation_.random.chance(0.3)) poll();
  if (epoch().failed()) return fail();
  const std::uint64_t choice = simulation_.random.below(10);
  if (choice >= 6 || record_->operations.size() >= 12) {
    return choice < 8 ? complete(Purpose::kFlush) : finish_target();
  }
  const OperationRecord& operation = simulation_.locks.draw_operation(*record_);
  if (access_->gate && epoch().may_use_gate()) return begin_visit(operation);
  send(operation);
  next(&ModelRank::work);
}

std::vector<std::byte> ModelRank::body_of(const OperationRecord& operation) const {
  const wire::Operation head{record_->id, static_cast<std::uint32_t>(operation.runs.size()),
                             operation.action, Element::kUint64, Operator::kSum};
  const std::vector<std::uint64_t> operand = operation.operand();
  std::vector<std::byte> body(sizeof head + sizeof operation.runs + operand.size() * kCellBytes);
  std::ranges::copy(std::as_bytes(std::span(operand)),
                    wire::put(wire::put(body.data(), head), operation.runs));
  return body;
}

void ModelRank::send(const OperationRecord& operation) {
  announce();
  const std::vector<std::byte> body = body_of(operation);
  outbox.post(
      {static_cast<std::uint32_t>(body.size()), wire::Kind::kOperation, rank, record_->target},
      body);
  epoch().spend(wire::record_bytes(body.size()));
  if (operation.action != wire::Action::kGet) epoch().wrote();
}

void ModelRank::complete(Purpose purpose) {
  if (purpose == Purpose::kFlush) record_->flushes.push_back(record_->operations.size());
  record_->unlock_sent = purpose == Purpose::kUnlock;
  if (access_->gate && !repairing_) {
    poll();
    if (epoch().complete_in(*access_->gate, purpose)) {
      call_ = epoch().call(purpose);
      return succeed();
    }
  }
  complete_by_engine(purpose);
}

void ModelRank::complete_by_engine(Purpose purpose) {
  announce();
  post_to_target(epoch().sync(purpose));
  call_ = epoch().call(purpose);
  if (std::exchange(repairing_, false)) call_.repaired = epoch().counted();
  await([this] { return epoch().has_reached(call_.ticket); }, &ModelRank::conclude);
}

void ModelRank::conclude() {
  const OriginEpoch::Completion verdict = epoch().conclude(call_, 0);
  require(verdict != OriginEpoch::Completion::kRejected, "rank {} had a sound operation rejected",
          rank);
  if (verdict == OriginEpoch::Completion::kConfirm) return next(&ModelRank::confirm);
  verdict == OriginEpoch::Completion::kSuccess ? succeed() : fail();
}

void ModelRank::confirm() {
  post(record_->target, epoch().confirmation(call_));
  simulation_.locks.repairing(*record_, call_.repaired);
  record_->confirmed = record_->operations.size();
  confirm_position_ = outbox.posted();
  next(&ModelRank::check_revocations);
}

void ModelRank::check_revocations() {
  if (outbox.revocations <= revocations_heard_) return confirmed();
  simulation_.statistics.count("flushes that raced a revocation");
  await([this, due = outbox.revocations] { return revocations_heard_ >= due; },
        &ModelRank::confirmed);
}

void ModelRank::confirmed() {
  if (epoch().confirmed(call_, confirm_position_)) return succeed();
  record_->confirmed = record_->saved;
  fail();
}

void ModelRank::succeed() {
  record_->confirmed = record_->operations.size();
  simulation_.locks.saved(*record_, reads_answered_);
  if (call_.purpose == Purpose::kUnlock) {
    simulation_.statistics.count("epochs completed");
    return next(&ModelRank::end_epoch, 0s);
  }
  if (call_.repaired == 0 || epoch().failed()) return next(&ModelRank::work);
  complete_by_engine(Purpose::kFlush);
}

void ModelRank::close() {
  if (access_->gate) epoch().leave(*access_->gate);
  const bool urgent = epoch().holds_up_others();
  if (const auto release = epoch().close()) {
    post(record_->target, *release);
    access_->last_record = outbox.posted();
    if (urgent) hurry();
  }
  record_ = nullptr;
  question_.reset();
}

void ModelRank::end_epoch() {
  close();
  unwind();
}

void ModelRank::ask_reports() {
  question_ = simulation_.locks.ask(record_->target);
  announce();
  if (!epoch().granted()) post_to_target(epoch().sync(Purpose::kProgress));
  post(record_->target, wire::Query{record_->id, record_->id, kWindow, wire::Topic::kReports});
  await([this] { return !question_ || epoch().failed(); }, &ModelRank::reports_counted);
}

void ModelRank::reports_counted() {
  if (epoch().failed()) return fail();
  repairing_ = epoch().counted() != 0 && record_->exclusive && simulation_.random.chance(0.3);
  repairing_ ? complete(Purpose::kFlush) : next(&ModelRank::work);
}

void ModelRank::fail() {
  const protocol::Failure failure = epoch().tell();
  simulation_.locks.told(rank, record_->target, epoch().lock().seen);
  simulation_.locks.failed(*record_, failure);
  close();
  if (simulation_.plan.program != Plan::Program::kFatalErrors) return unwind();
  const std::string reason = fmt::format("rank {} met a fatal error", rank);
  simulation_.outcome.rank_aborting(reason);
  post(rank, wire::Abort{70}, std::as_bytes(std::span(reason)));
  await([] { return false; }, nullptr);
}

void ModelRank::hear_reply(const wire::Record& record) {
  using wire::Kind;
  const Kind kind = record.header.kind;
  if (kind == Kind::kRevoked) ++revocations_heard_;
  if (kind == Kind::kGeometry) return hear_geometry(record);
  if (kind == Kind::kIntentNews) return hear_intent_news(record.as<wire::IntentNews>().value());
  each_open_epoch([&] {
    if (record.as<wire::EpochId>() == record_->id) hear_in_epoch(record);
  });
}

void ModelRank::hear_in_epoch(const wire::Record& record) {
  using wire::Kind;
  const Kind kind = record.header.kind;
  if (kind == Kind::kRevoked) {
    epoch().hear(record.as<wire::Revoked>().value());
  } else if (kind == Kind::kAck) {
    epoch().hear(record.as<wire::Ack>().value());
  } else if (kind == Kind::kOver) {
    epoch().hear(record.as<wire::Over>().value());
  } else if (kind == Kind::kData && !epoch().failed()) {
    Bytes data = record.body;
    if (wire::take<wire::Data>(data).value().valid == 0) return;
    simulation_.locks.fetched(*record_, reads_answered_++, data);
  } else if (kind == Kind::kReport && !epoch().failed()) {
    hear_report(record.body);
  }
}

void ModelRank::hear_geometry(const wire::Record& record) {
  const auto geometry = record.as<wire::Geometry>().value();
  const Rank target = record.header.source;
  require(geometry.size >= 0, "rank {} was told that rank {} had freed its window", rank, target);
  const std::vector<ModelRank*>& neighbours = node_.ranks;
  const auto seat =
      static_cast<std::size_t>(std::ranges::find(neighbours, this) - neighbours.begin());
  std::optional<protocol::GateUser>& gate = accesses_.at(target).gate;
  if (!gate)
    gate.emplace(simulation_.locks.gate_of(target), geometry.gate, seat,
                 node_.machine().lease_clock().latest_stamp());
}

void ModelRank::hear_report(Bytes body) {
  const auto head = wire::take<wire::Report>(body).value();
  Question& question = question_.value();
  if (head.report != 0) {
    HeardReport& report = question.answer.emplace_back(HeardReport{head});
    wire::RangeList ranges;
    ranges.append(body);
    ranges.visit(ranges.size(), [&](auto, auto range) { report.ranges.push_back(range); });
    return;
  }
  if (!question.answer.empty()) epoch().counted(question.answer.back().head.report);
  simulation_.locks.told(rank, record_->target, epoch().lock().seen);
  simulation_.locks.answered(question);
  question_.reset();
}

}  // namespace tidelock::simulator
