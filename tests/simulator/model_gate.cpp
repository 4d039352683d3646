// A model rank's steps in a gate. It can be stopped or killed between any two, and a write has a
// step for each check, count and store. An operation is one store, and several puts a long one.
#include "simulator/model_gate.hpp"

#include "protocol/rma/operation.hpp"
#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

using Answer = protocol::GateUser::Answer;

constexpr int kTries = 3;
constexpr std::size_t kMostSteps = 4;

// Keeps what an operation read and what it would write.
struct Draft final : protocol::Memory {
  Draft(Simulation& its_world, Rank its_target)
      : Memory(nullptr), simulation(its_world), target(its_target) {}

  Result read(std::span<const Run> runs, std::byte* packed) override {
    before = simulation.locks.load(target, runs);
    std::ranges::copy(std::as_bytes(std::span(before)), packed);
    return Result::kDone;
  }
  Moved write(std::span<const Run> runs, const std::byte* packed) override {
    replaced = simulation.locks.load(target, runs);
    after.resize(cells_of(runs).size());
    std::memcpy(after.data(), packed, after.size() * kCellBytes);
    return {};
  }

  Simulation& simulation;
  Rank target;
  std::vector<std::uint64_t> before;
  std::vector<std::uint64_t> replaced;
  std::vector<std::uint64_t> after;
};

}  // namespace

ModelGate::ModelGate(Simulation& simulation, Rank owner, wire::Gate& gate)
    : simulation_(simulation), owner_(owner), gate_(gate) {
  for (const ModelRank* rank : simulation.nodes[simulation.plan.job.machine_of[owner]].ranks) {
    ranks_.push_back(rank->rank);
  }
}

const wire::Stage& ModelGate::stage(std::size_t seat) const {
  return simulation_.ranks[ranks_[seat]].stage();
}

void ModelGate::linger() {
  const std::size_t seat = wire::Gate::Occupant::in(gate_.word) - 1;
  if (!simulation_.locks.is_lost(owner_) && simulation_.random.chance(0.5))
    simulation_.ranks[ranks_[seat]].finish_step();
}

void ModelGate::halt(std::size_t seat) {
  simulation_.statistics.count("writes fenced in a gate");
  simulation_.ranks[ranks_[seat]].lose_core();
}

wire::Stage& ModelRank::stage() {
  if (!stage_) stage_ = std::make_unique<wire::Stage>();
  return *stage_;
}

void ModelRank::finish_step() {
  while (visit_.inside && is_running()) (this->*step_)();
}

void ModelRank::lock_in_gate() {
  const bool in_order = outbox.position() >= access_->last_record;
  const Answer answer = in_order ? access_->gate->begin_lock(epoch().lock()) : Answer::kSoon;
  visit_.inside = answer == Answer::kYes;
  if (visit_.inside) return next(&ModelRank::finish_lock);
  if (answer == Answer::kSoon && ++visit_.tries < kTries) return next(&ModelRank::lock_in_gate);
  begin_work();
}

void ModelRank::finish_lock() {
  visit_.inside = false;
  if (access_->gate->leave()) {
    epoch().granted_in_gate();
    simulation_.statistics.count("locks taken in a gate");
  }
  begin_work();
}

void ModelRank::begin_visit(const OperationRecord& operation) {
  visit_ = {.operations = {&operation}};
  while (operation.action == wire::Action::kPut && visit_.operations.size() < kMostSteps &&
         simulation_.random.chance(0.4)) {
    OperationRecord& step = simulation_.locks.draw_operation(*record_);
    step.action = wire::Action::kPut;
    visit_.operations.push_back(&step);
  }
  for (const OperationRecord* step : visit_.operations) {
    visit_.runs.insert(visit_.runs.end(), step->runs.begin(), step->runs.end());
  }
  if (operation.action == wire::Action::kGet)
    visit_.reading = access_->gate->begin_read(epoch().id());
  if (!visit_.reading) return enter();
  next(&ModelRank::read);
}

void ModelRank::read() {
  visit_.before = simulation_.locks.load(record_->target, visit_.runs);
  next(&ModelRank::end_read);
}

void ModelRank::end_read() {
  if (!(*visit_.reading)()) return enter();
  count_as_applied();
  next(&ModelRank::work);
}

void ModelRank::enter() {
  const bool writes = visit_.operation().action != wire::Action::kGet;
  if (writes) stage().clear();
  const wire::Effect effect = wire::effect_of(visit_.operation().action, Operator::kSum);
  const Answer answer = writes ? access_->gate->begin_write(epoch().id(), visit_.runs, effect)
                               : access_->gate->enter(epoch().id());
  visit_.inside = answer == Answer::kYes;
  if (!visit_.inside) return give_up_visit(answer);
  next(&ModelRank::prepare);
}

void ModelRank::give_up_visit(Answer answer) {
  visit_.inside = false;
  if (answer == Answer::kSoon && visit_.step == 0 && ++visit_.tries < kTries)
    return next(&ModelRank::enter);
  for (; visit_.step < visit_.operations.size(); ++visit_.step) send(visit_.operation());
  next(&ModelRank::work);
}

void ModelRank::prepare() {
  const std::vector<std::byte> body = body_of(visit_.operation());
  protocol::Operation& operation = protocol::Operation::scratch();
  require(operation.decode(body), "rank {} made a malformed operation", rank);
  Draft draft(simulation_, record_->target);
  std::vector<std::byte> fetched(operation.bytes());
  operation.apply(draft, fetched.data());
  visit_.before = std::move(draft.before);
  visit_.after = std::move(draft.after);
  if (visit_.after.empty()) return next(&ModelRank::leave);
  const Bytes packed = std::as_bytes(std::span(visit_.after));
  if (visit_.step == 0) stage().describe(visit_.runs);
  simulation_.locks.set_staged(visit_.operations, true);
  visit_.progress.next = static_cast<std::uint16_t>(packed.size());
  visit_.progress.place ^= wire::Stage::kPlaceBytes;
  std::ranges::copy(packed, &stage().values[visit_.progress.place]);
  std::ranges::copy(std::as_bytes(std::span(draft.replaced)),
                    &stage().values[visit_.progress.place + wire::Stage::kToOldValue]);
  visit_.stored = false;
  next(&ModelRank::check_permit);
}

void ModelRank::count_as_applied() {
  simulation_.locks.applied_in_gate(visit_.operation(), visit_.before, visit_.after);
  simulation_.statistics.count("operations applied in a gate");
  visit_.after.empty() ? epoch().use() : epoch().wrote();
  if (!wire::reads(visit_.operation().action)) return;
  simulation_.locks.fetched(*record_, reads_answered_++, std::as_bytes(std::span(visit_.before)));
}

// These three are the restartable sequence.
void ModelRank::check_permit() {
  const std::uint64_t word = simulation_.locks.gate_of(record_->target).word;
  visit_.permitted = (word & ~wire::Gate::kWanted) == access_->gate->permit();
  if (visit_.permitted) return next(&ModelRank::announce_store);
  stage().progress = {visit_.progress.written};
  next(&ModelRank::leave);
}

void ModelRank::announce_store() {
  if (!visit_.permitted) return check_permit();
  stage().progress = visit_.progress;
  next(&ModelRank::store);
}

void ModelRank::store() {
  if (!visit_.permitted) return check_permit();
  count_as_applied();
  visit_.stored = true;
  visit_.progress.written += visit_.progress.next;
  if (visit_.step + 1 == visit_.operations.size()) return next(&ModelRank::log);
  ++visit_.step;
  next(&ModelRank::prepare);
}

void ModelRank::log() {
  access_->gate->log(visit_.runs);
  next(&ModelRank::leave);
}

void ModelRank::leave() {
  visit_.inside = false;
  const bool left = access_->gate->leave();
  simulation_.locks.set_staged(visit_.operations, false);
  // The engine reads the Stage in the same turn in which it fences its rank.
  require(left || !access_->gate->is_detained(), "rank {} was kept in a gate", rank);
  if (visit_.after.empty() && left) count_as_applied();
  if (visit_.after.empty() ? left : visit_.stored) ++visit_.step;
  if (visit_.step == visit_.operations.size()) return next(&ModelRank::work);
  require(!left, "rank {} was refused a store, and not fenced", rank);
  if (visit_.step > 0) simulation_.statistics.count("puts cut short in a gate");
  give_up_visit(Answer::kSoon);
}

}  // namespace tidelock::simulator
