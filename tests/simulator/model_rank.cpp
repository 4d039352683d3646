// A model rank's process: its queues, its steps, and its start and end.
#include "simulator/model_rank.hpp"

#include <csignal>

#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

constexpr Time kNudgeEvery = 500ms;

}  // namespace

ModelRank::ModelRank(Simulation& simulation, Rank rank_id)
    : rank(rank_id),
      simulation_(simulation),
      node_(simulation.nodes[simulation.plan.job.machine_of[rank]]) {
  node_.ranks.push_back(this);
}

void ModelRank::start() {
  if (simulation_.plan.program == Plan::Program::kWithoutMpi) {
    return next(&ModelRank::exit, simulation_.plan.finish + simulation_.random.between(0s, 10ms));
  }
  post(rank, wire::Attach{});
  introduce_members();
  post(rank, wire::Expose{.window = kWindow, .size = kWindowBytes});
  if (simulation_.plan.program == Plan::Program::kTolerant) {
    post(rank, wire::Note{wire::Milestone::kTolerant});
    post(rank, wire::Note{wire::Milestone::kNoticed});
  }
  post(rank, wire::Note{wire::Milestone::kCommunicates});
  node_.run([this] { drain(); });
  next(&ModelRank::idle);
}

bool ModelRank::is_running() const { return !ended_ && halts_ == 0 && node_.is_running(); }

bool ModelRank::knows_failed(Rank other) const {
  return failed_.contains(other) || has_heard_out(other);
}

bool ModelRank::has_heard_out(Rank other) const {
  const auto machine = machines_.find(simulation_.plan.job.machine_of[other]);
  return heard_out_.contains(other) ||
         (machine != machines_.end() && machine->second.reach == wire::Reach::kFailed);
}

bool ModelRank::awaits_slow_first_dial() const {
  const MachineId home = simulation_.plan.job.machine_of[record_->target];
  return home != node_.id && !node_.connections().has_had_stream_with(home) &&
         simulation_.excuses.for_slow_first_dial(node_.id, home, *blocked_since_);
}

void ModelRank::kill() { end_process(SIGKILL); }

void ModelRank::dismiss() { end_process(0); }

void ModelRank::end_process(int wait_status) {
  if (std::exchange(ended_, true)) return;
  simulation_.scheduler.after(simulation_.random.between(0s, 1ms), [=, this] {
    node_.run([=, this] {
      node_.machine().data().outboxes().close(node_.machine().turn(), rank);
      node_.machine().settle();
      simulation_.locks.owner_ended(rank);
      simulation_.outcome.rank_ended(rank, wait_status, node_.machine().rank_finalized(rank));
      node_.machine().rank_ended(rank, wait_status);
    });
  });
}

void ModelRank::stop(bool visibly) {
  ++halts_;
  if (!visibly) return;
  ++stops_;
  node_.run([this] {
    if (stops_ > 0) node_.machine().rank_stopped(rank);
  });
}

void ModelRank::resume(bool visibly) {
  --halts_;
  wake_after(0s);
  if (!visibly) return;
  --stops_;
  // The rank may well act before its engine hears.
  simulation_.scheduler.after(simulation_.random.between(0s, 1ms), [this] {
    node_.run([this] {
      if (stops_ == 0) node_.machine().rank_continued(rank);
    });
  });
}

void ModelRank::hurry() {
  simulation_.scheduler.after(20us, [this] { node_.run([this] { drain(); }); });
}

void ModelRank::drain() {
  protocol::Machine& machine = node_.machine();
  machine.data().outboxes().drain(machine.turn(), rank, protocol::DataPath::Reach::kUntilCongested);
  require(outbox.refused == 0, "the engine refused a record of rank {}", rank);
}

std::byte* ModelRank::deliver(std::size_t bytes) {
  if (ended_) inbox_.clear();
  if (inbox_.empty() && (awaited_ || record_ == nullptr)) wake_after(20us);
  return inbox_.extend(bytes);
}

void ModelRank::next(Step step, Time delay) {
  step_ = step;
  step_at_ = simulation_.scheduler.now() + delay;
  wake_after(delay);
}

// Some steps are slow, so that faults land between any two.
void ModelRank::next(Step step) {
  next(step, simulation_.random.between(0s, simulation_.random.chance(0.3) ? 12ms : 20us));
}

void ModelRank::await(std::function<bool()> done, Step step) {
  hurry();
  awaited_ = std::move(done);
  if (record_ != nullptr) blocked_since_ = simulation_.scheduler.now();
  next(step, 0s);
}

void ModelRank::wake_after(Time delay) {
  simulation_.scheduler.after(delay, [this, alarm = ++alarms_] {
    if (alarm == alarms_) node_.when_running([this] { wake(); });
  });
}

void ModelRank::wake() {
  if (ended_ || halts_ > 0) return;
  const Time now = simulation_.scheduler.now();
  if (awaited_ || record_ == nullptr) poll();
  if (awaited_ && !awaited_()) {
    if (!blocked_since_) return;
    is_first_call_ |= awaits_slow_first_dial();
    if (now - step_at_ >= kNudgeEvery) {
      step_at_ = now;
      post(record_->target, wire::Nudge{});
    }
    return wake_after(kNudgeEvery);
  }
  if (now < step_at_) return wake_after(step_at_ - now);
  if (blocked_since_) {
    simulation_.statistics.note(is_first_call_ ? "first call to a machine, s" : "longest call, s",
                                seconds(now - *blocked_since_));
  }
  awaited_ = nullptr;
  blocked_since_.reset();
  is_first_call_ = false;
  (this->*step_)();
}

void ModelRank::poll() {
  const Buffer records = std::exchange(inbox_, {});
  Bytes rest = records.view();
  while (const auto record = wire::take_record(rest)) hear(record);
}

void ModelRank::hear(const wire::Record& record) {
  using wire::Kind;
  const Kind kind = record.header.kind;
  simulation_.later.check_concerns(node_, rank, record);
  if (wire::is_reply(kind) || kind == Kind::kRevoked) return hear_reply(record);
  if (kind == Kind::kMessage) {
    require(record.as<std::uint64_t>() == ++messages_received_[record.header.source],
            "a message from rank {} to {} was lost, repeated or reordered", record.header.source,
            rank);
    require(!heard_out_.contains(record.header.source),
            "rank {} had a message from {} after the news of its failure", rank,
            record.header.source);
    if (record.body.size() == wire::kMaxBodyBytes)
      return simulation_.statistics.count("bulk messages");
    Bytes failed = record.body.subspan(sizeof(std::uint64_t));
    while (const auto other = wire::take<Rank>(failed)) heard_failed_.insert(*other);
  } else if (kind == Kind::kFates) {
    node_.read_fates(rank, record, failures_heard_, [this](Rank other) {
      heard_out_.insert(other);
      heard_failed_.insert(other);
    });
  } else if (kind == Kind::kRankLost) {
    const auto other = static_cast<Rank>(record.as<wire::RankLost>().value().rank);
    failed_.insert(other);
    heard_failed_.insert(other);
  } else if (kind == Kind::kMachineChanged) {
    const auto change = record.as<wire::MachineChanged>().value();
    machines_[change.machine] = change;
    if (change.reach == wire::Reach::kFailed && change.machine != node_.id) {
      for (const ModelRank* other : simulation_.nodes[change.machine].ranks)
        require(heard_out_.contains(other->rank), "rank {} has outlived its machine", other->rank);
    }
  } else if (kind == Kind::kRevokeContext) {
    const ContextId context = record.as<wire::RevokeContext>().value().context;
    require(revocation_of(context).names(rank), "rank {} heard of others' revocation", rank);
    require(revoked_.insert(context).second, "rank {} heard of a revocation twice", rank);
  } else if (kind == Kind::kAllFinalized) {
    all_finalized_ = true;
  }
  follow_news();
}

void ModelRank::idle() {
  const Plan& plan = simulation_.plan;
  const Time now = simulation_.scheduler.now();
  if (now >= plan.finish) return finalize();
  if (std::ranges::count(plan.origins, rank) == 0) return next(&ModelRank::idle, plan.finish - now);
  // Busy around each fault's start and end, and mostly asleep otherwise, to keep runs short.
  Time rest = simulation_.random.between(0s, plan.longest_rest);
  for (const Fault& fault : plan.faults) {
    for (const Time edge : {fault.at, fault.end()}) {
      if (now < edge + 60ms) rest = std::min(rest, std::max<Time>(edge - 120ms - now, 0s));
    }
  }
  if (now + rest >= plan.finish) return next(&ModelRank::idle, plan.finish - now);
  next(&ModelRank::lock, rest + simulation_.random.between(0s, 10ms));
}

void ModelRank::finalize() {
  post(rank, wire::Note{wire::Milestone::kFinalized});
  simulation_.outcome.rank_finalizing(rank);
  await([this] { return all_finalized_ || knows_failed(rank); }, &ModelRank::exit);
}

void ModelRank::exit() {
  if (all_finalized_) simulation_.outcome.finalize_returned(rank);
  if (all_finalized_) post(rank, wire::Note{wire::Milestone::kLeft});
  end_process(0);
}

}  // namespace tidelock::simulator
