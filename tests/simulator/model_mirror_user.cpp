#include "simulator/model_mirror_user.hpp"

#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

using protocol::Failure;
using Completion = protocol::OriginEpoch::Completion;
using wire::Action;
using wire::Kind;
using wire::Purpose;

constexpr std::int64_t kCell = sizeof(std::int64_t);
enum : std::size_t { kAtomic, kFirst, kSecond, kOwn };

}  // namespace

ModelMirrorUser::ModelMirrorUser(Simulation& simulation, Node& node, Rank rank,
                                 harness::MemoryOutbox& outbox)
    : simulation_(simulation),
      node_(node),
      rank_(rank),
      outbox_(outbox),
      name_(simulation.random.chance(0.8) ? 0 : 1),
      history_(simulation.mirrors.of(name_)),
      called_at_(simulation.scheduler.now()) {
  outbox_.post(rank, rank,
               wire::MirrorCall{.name = wire::CheckpointName::of(std::to_string(name_))});
}

void ModelMirrorUser::take(const wire::Record& record) {
  std::byte* place = unread_.extend(wire::record_bytes(record.body.size()));
  std::ranges::copy(record.body, wire::start_record(place, record.header));
}

void ModelMirrorUser::hear(const wire::Record& record) {
  const Kind kind = record.header.kind;
  if (kind == Kind::kMirrorResult) {
    const auto result = record.as<wire::MirrorResult>().value();
    outlook_.failed = result.outcome != wire::MirrorOutcome::kDone;
    if (outlook_.failed) return;
    target_ = result.target;
    post(wire::Query{.address = static_cast<std::int64_t>(kOwn + rank_ + 1) * kCell});
  } else if (kind == Kind::kGeometry) {
    stage_ = Stage::kIdle;
  } else if (kind == Kind::kRankLost) {
    outlook_.failed |= record.as<wire::RankLost>().value().rank == target_;
  } else if (kind == Kind::kMachineChanged) {
    const auto change = record.as<wire::MachineChanged>().value();
    outlook_.expelled |= change.machine == node_.id || change.reach == wire::Reach::kCutOff;
  } else if (kind == Kind::kRevoked) {
    ++revocations_;
  }
  if ((!wire::is_reply(kind) && kind != Kind::kRevoked) || !epoch_.is_open() ||
      record.as<wire::EpochId>() != epoch_.id()) {
    return;
  }
  Bytes rest = record.body;
  if (kind == Kind::kAck) epoch_.hear(record.as<wire::Ack>().value());
  if (kind == Kind::kOver) epoch_.hear(record.as<wire::Over>().value());
  if (kind == Kind::kRevoked) epoch_.hear(record.as<wire::Revoked>().value());
  if (kind == Kind::kReport) reported_ = std::max(reported_, record.as<wire::Report>()->report);
  if (kind == Kind::kData && wire::take<wire::Data>(rest))
    fetched_.push_back(wire::take<std::int64_t>(rest).value());
}

void ModelMirrorUser::act() {
  const Time now = simulation_.scheduler.now();
  if (now < paused_until_ || stage_ == Stage::kStopped) return;
  const Buffer records = std::exchange(unread_, {});
  for (Bytes rest = records.view(); const auto record = wire::take_record(rest);) hear(record);
  if (outlook_.failed) simulation_.mirrors.found_lost(rank_, name_);
  if (outlook_.failed || outlook_.expelled) {
    stage_ = Stage::kStopped;
  } else if (stage_ == Stage::kIdle) {
    if (simulation_.random.chance(0.3)) begin();
  } else if (stage_ != Stage::kOpening && epoch_.has_reached(call_.ticket) &&
             revocations_ == outbox_.revocations) {
    go_on();
  } else {
    check_wait();
  }
  if (simulation_.plan.mirrors == Plan::Saves::kAmidAnyFaults && simulation_.random.chance(0.0005))
    pause();
}

void ModelMirrorUser::leave() {
  if (epoch_.is_unfinished()) post(epoch_.leave_without_unlock());
  if (!epoch_.is_open() || epoch_.is_leaving()) return;
  if (const auto release = epoch_.close()) post(*release);
}

void ModelMirrorUser::pause() {
  paused_until_ = simulation_.scheduler.now() + simulation_.random.between(0s, 5s);
  simulation_.mirrors.paused_until = std::max(simulation_.mirrors.paused_until, paused_until_);
  const auto tell = [this](auto method) {
    node_.run([=, this] {
      if (!simulation_.later.rank(node_, rank_).is_reaped()) (node_.machine().*method)(rank_);
    });
  };
  tell(&protocol::Machine::rank_stopped);
  simulation_.scheduler.at(paused_until_, [=] { tell(&protocol::Machine::rank_continued); });
}

// Lone losses have their bound. After any faults at all, calls must go on.
void ModelMirrorUser::check_wait() const {
  const Time now = simulation_.scheduler.now();
  const Time waited = now - std::max(called_at_, simulation_.mirrors.paused_until);
  if (waited < 6s || simulation_.later.is_out(node_) || simulation_.outcome.may_be_ending()) return;
  const auto is_in_doubt = [this](const Node& node) {
    return node.is_gone() && !is_final(node_.state_of(node.id));
  };
  if (std::ranges::any_of(simulation_.nodes, is_in_doubt)) simulation_.mirrors.in_doubt_at = now;
  const bool is_settled =
      simulation_.excuses.is_calm(now - 10s) && now - simulation_.mirrors.in_doubt_at > 6s;
  require(simulation_.plan.mirrors == Plan::Saves::kAmidAnyFaults && !is_settled,
          "a call of rank {} on window {} hangs", rank_, name_);
}

void ModelMirrorUser::operate(Action action, std::size_t cell, std::int64_t operand) {
  struct Tail {
    Run run;
    std::int64_t operand;
  } const tail{{static_cast<std::int64_t>(cell) * kCell, kCell}, operand};
  const Bytes bytes =
      wire::bytes_of(tail).first(action == Action::kGet ? sizeof(Run) : sizeof tail);
  const wire::Operation operation{epoch_.id(), 1, action, Element::kInt64,
                                  action == Action::kPut ? Operator::kReplace : Operator::kSum};
  outbox_.post(wire::header_for<wire::Operation>(rank_, *target_, bytes.size()),
               wire::bytes_of(operation), bytes);
  epoch_.spend(sizeof tail);
  if (action != Action::kGet) epoch_.wrote();
}

void ModelMirrorUser::sync(Purpose purpose, Stage next) {
  post(epoch_.sync(purpose).value());
  call_ = epoch_.call(purpose);
  called_at_ = simulation_.scheduler.now();
  stage_ = next;
}

void ModelMirrorUser::begin() {
  Random& random = simulation_.random;
  const bool draws = random.chance(0.6);
  const wire::Mode mode =
      draws && random.chance(0.5) ? wire::Mode::kShared : wire::Mode::kExclusive;
  epoch_.open(epoch_.id() + 1, mode, false, outlook_);
  post(epoch_.announce(false).value());
  fetched_.clear();
  reported_ = 0;
  least_ = (draws ? history_.atomic : history_.locked).least;
  if (draws) {
    ++history_.atomic.issued, ++own_issued_;
    operate(Action::kGetAccumulate, kAtomic, 1);
    operate(Action::kGetAccumulate, kOwn + rank_, 1);
    return sync(random.pick({Purpose::kUnlock, Purpose::kFlush}), Stage::kDrawing);
  }
  post(wire::Query{epoch_.id(), epoch_.id(), 0, wire::Topic::kReports});
  operate(Action::kGet, kFirst);
  operate(Action::kGet, kSecond);
  sync(Purpose::kProgress, Stage::kReading);
}

void ModelMirrorUser::go_on() {
  const Completion completion = epoch_.conclude(call_, 0);
  require(completion != Completion::kRejected, "an operation of rank {} was rejected", rank_);
  if (completion == Completion::kFailed) return end();
  if (completion == Completion::kConfirm) {
    post(epoch_.confirmation(call_));
    epoch_.confirmed(call_, outbox_.posted());
  }
  if (call_.purpose != Purpose::kProgress || stage_ == Stage::kReading) {
    simulation_.statistics.note(
        "wait of a mirrored call, s",
        seconds(simulation_.scheduler.now() - std::max(called_at_, paused_until_)));
  }
  if (stage_ == Stage::kDrawing) {
    simulation_.mirrors.drew(rank_, history_.atomic, fetched_.at(0), least_);
    require(fetched_.at(1) >= own_least_ && fetched_[1] < own_issued_,
            "rank {} finds {} of its own {} to {} increments", rank_, fetched_[1], own_least_,
            own_issued_ - 1);
    own_least_ = own_issued_ = fetched_[1] + 1;
    fetched_.clear();
    call_.purpose == Purpose::kUnlock ? end() : sync(Purpose::kUnlock, Stage::kUnlocking);
  } else if (stage_ == Stage::kReading) {
    after_reading();
  } else if (stage_ == Stage::kRepairing) {
    fetched_.clear();
    sync(Purpose::kUnlock, Stage::kUnlocking);
  } else if (stage_ == Stage::kHalfWay) {
    operate(Action::kPut, kSecond, fetched_[0] + 1);
    sync(Purpose::kUnlock, Stage::kUnlocking);
  } else {
    if (!fetched_.empty()) simulation_.mirrors.drew(rank_, history_.locked, fetched_[0], least_);
    end();
  }
}

void ModelMirrorUser::after_reading() {
  const bool is_whole = fetched_.at(0) == fetched_.at(1);
  require(is_whole || reported_ != 0, "rank {} finds half an update, and no report", rank_);
  if (reported_ == 0) {
    ++history_.locked.issued;
    operate(Action::kPut, kFirst, fetched_[0] + 1);
    return sync(simulation_.random.pick({Purpose::kProgress, Purpose::kFlush}), Stage::kHalfWay);
  }
  simulation_.statistics.count(is_whole ? "mirrored reports" : "mirrored updates repaired");
  epoch_.counted(reported_);
  operate(Action::kPut, kSecond, fetched_[0]);
  sync(Purpose::kFlush, Stage::kRepairing);
  call_.repaired = reported_;
}

// A takeover alone costs nobody a lock.
void ModelMirrorUser::end() {
  if (epoch_.tell() == Failure::kLockLost) {
    const Time since = std::min(called_at_, simulation_.scheduler.now()) - 15s;
    require(paused_until_ >= since || (simulation_.plan.mirrors == Plan::Saves::kAmidAnyFaults &&
                                       !simulation_.excuses.is_calm(since)),
            "rank {} has lost a mirrored lock for no reason", rank_);
    simulation_.statistics.count("mirrored locks lost");
  }
  if (const auto release = epoch_.close()) post(*release);
  stage_ = Stage::kIdle;
}

}  // namespace tidelock::simulator
