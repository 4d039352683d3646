// The engine's turn, and what faults do to it.
#include "simulator/node.hpp"

#include "simulator/model_attempts.hpp"
#include "simulator/model_teams.hpp"
#include "simulator/simulation.hpp"

namespace tidelock::simulator {
namespace {

constexpr std::size_t kDatagramBuffer = 92;  // what Linux holds of 1,100-byte datagrams
constexpr int kStorm = 1000;                 // datagrams from one machine in one tick

std::int64_t draw_drift(Simulation& simulation, MachineId id) {
  const auto gain = simulation.plan.clock_gains.find(id);
  const double planned = gain == simulation.plan.clock_gains.end() ? 0 : gain->second * 1e6;
  return static_cast<std::int64_t>(planned + static_cast<double>(simulation.random.below(201))) -
         100;
}

std::unique_ptr<NodeAttempts> attempts_for(Simulation& simulation, Node& node) {
  if (simulation.plan.job.has_teams()) return std::make_unique<ModelTeams>(simulation, node);
  return simulation.plan.ensemble ? std::make_unique<ModelAttempts>(simulation, node) : nullptr;
}

}  // namespace

Node::Node(Simulation& simulation, MachineId machine_id, const Job& job)
    : id(machine_id),
      started_at(simulation.scheduler.now()),
      simulation_(simulation),
      clock_offset_(simulation.random.between(1s, 1000h)),
      clock_drift_(draw_drift(simulation, id)),
      directory_(job),
      connections_(simulation, *this),
      attempts_(attempts_for(simulation, *this)),
      machine_(directory_, id, simulation.plan.one_core ? 1 : 1 + id % 3, *this, connections_),
      membership_(machine_.ask_membership([](const protocol::Membership& all) { return &all; })) {}

Time Node::read_clock() const {
  const Time now = simulation_.scheduler.now();
  return clock_offset_ + now + now * clock_drift_ / 1'000'000;
}

Time Node::known_time() const { return simulation_.scheduler.now() - unknown_; }

void Node::start() {
  run([this] { connections_.tick(); });
  simulation_.scheduler.after(simulation_.random.between(0s, timing::kTick), [this] { tick(); });
}

void Node::tick() {
  run([this] {
    simulation_.statistics.note_burst(std::exchange(sent_since_tick_, 0));
    machine_.beat();
    machine_.tick();
    machine_.data().ranks().free_hidden();
    machine_.data().ranks().hide_ended(machine_.turn());
    if (attempts_) attempts_->tick();
    connections_.tick();
    // The real loop sleeps in whole milliseconds, and never catches up.
    const Time gap = timing::kTick + simulation_.random.between(0s, 1ms);
    simulation_.scheduler.after(gap + simulation_.network.lateness(), [this] { tick(); });
  });
}

void Node::run(const Scheduler::Task& task) {
  if (gone_) return;
  if (in_engine_) return simulation_.scheduler.after(0s, [=, this] { run(task); });
  if (pauses_ > 0) return waiting_.push_back([=, this] { run(task); });
  in_engine_ = true;
  task();
  do {
    has_errands_ = false;
    machine_.settle();
  } while (has_errands_);
  if (machine_.data().chores().any() && !std::exchange(chore_due_, true)) {
    simulation_.scheduler.after(simulation_.random.between(0s, 1ms), [this] {
      run([this] {
        chore_due_ = false;
        machine_.data().chores().do_one(machine_.turn());
      });
    });
  }
  in_engine_ = false;
  if (verdict_) exit();
}

void Node::when_running(const Scheduler::Task& task) {
  if (pauses_ > 0) {
    waiting_.emplace_back([=, this] { when_running(task); });
  } else if (!gone_) {
    task();
  }
}

void Node::pause(bool still_clock) {
  ++pauses_;
  if (still_clock && still_pauses_++ == 0) still_since_ = simulation_.scheduler.now();
}

// A woken machine finds everything at once, and takes it in any order.
void Node::resume(bool still_clock) {
  if (still_clock && --still_pauses_ == 0) {
    const Time stood = simulation_.scheduler.now() - still_since_;
    clock_offset_ -= stood + stood * clock_drift_ / 1'000'000;
    unknown_ += stood;
  }
  if (--pauses_ > 0) return;
  for (Scheduler::Task& task : std::exchange(waiting_, {})) {
    simulation_.scheduler.after(simulation_.random.between(0s, 2ms), std::move(task));
  }
}

void Node::crash(bool kernel_survives) {
  if (std::exchange(gone_, true)) return;
  connections_.each_socket(kernel_survives ? &Socket::close : &Socket::lose_power);
  for (ModelRank* rank : ranks) rank->vanish();
}

void Node::dismiss_ranks() {
  simulation_.scheduler.trace("m{} dismisses its ranks", id);
  simulation_.outcome.ranks_dismissed(id);
  for (ModelRank* rank : ranks) rank->dismiss();
  simulation_.later.dismiss(*this, std::nullopt);
}

void Node::exit() {
  if (state_of(id) == protocol::MachineState::kRetired) {
    simulation_.statistics.note("stay of a retired machine, s",
                                seconds(simulation_.scheduler.now() - left_at_));
  }
  simulation_.later.job_ended(*this, *verdict_);
  attempts_ ? attempts_->job_ended(*verdict_) : simulation_.outcome.job_ended(id, *verdict_);
  for (MachineId other = 0; other < directory_.machines(); ++other) {
    if (membership().must_reset_on_leaving(other)) connections_.drop(other);
  }
  connections_.abandon_handshakes();
  crash(true);
}

void Node::send_datagram(MachineId to, Bytes payload) {
  require(++sent_since_tick_ <= kStorm, "m{} is in a storm of datagrams", id);
  simulation_.statistics.note_datagram(id, to, payload.size(), simulation_.scheduler.now());
  const auto delay = simulation_.network.transit(id, to, false, payload.size());
  if (!delay) return;
  Datagram datagram{id, {payload.begin(), payload.end()}, known_time()};
  simulation_.scheduler.after(
      *delay, [&node = simulation_.nodes[to], sent = std::move(datagram)]() mutable {
        node.take_datagram(std::move(sent));
      });
}

void Node::take_datagram(Datagram datagram) {
  if (gone_ || datagrams_.size() == kDatagramBuffer) return;
  datagrams_.push_back(std::move(datagram));
  if (datagrams_.size() > 1) return;
  run([this] {
    for (; !datagrams_.empty(); datagrams_.pop_front()) {
      const Datagram& next = datagrams_.front();
      unknown_ = std::min(unknown_, simulation_.scheduler.now() - next.sent);
      if (next.from < directory_.machines()) machine_.datagram(next.from, next.payload);
    }
  });
}

std::byte* Node::deliver(Rank rank, std::size_t bytes) {
  return rank < simulation_.ranks.size() ? simulation_.ranks[rank].deliver(bytes)
                                         : simulation_.later.rank(*this, rank).deliver(bytes);
}

protocol::Outbox& Node::outbox(Rank rank) {
  return rank < simulation_.ranks.size() ? simulation_.ranks[rank].outbox
                                         : simulation_.later.rank(*this, rank).outbox;
}

std::unique_ptr<protocol::Memory> Node::open_memory(Rank rank, const wire::Expose& /*window*/) {
  return rank < simulation_.ranks.size() ? simulation_.locks.open_memory(rank)
                                         : simulation_.later.rank(*this, rank).saver->open_memory();
}

void Node::write_fate(Rank rank, wire::Fate fate, std::uint32_t number) {
  if (fate != wire::Fate::kFailed) return;
  std::vector<Rank>& failures = failures_[directory_.family_of(rank)];
  failures.push_back(rank);
  require(number == failures.size(), "m{} has skipped a failure's number", id);
}

void Node::erase_ranks(const Erasure& erased) {
  simulation_.statistics.count("worlds erased");
  for (Rank rank = erased.gap_first; rank < erased.gap_end; ++rank) {
    require(machine_.data().ends().is_fenced(rank) && directory_.machine_of(rank) == kNowhere &&
                directory_.is_forgotten(directory_.world_of(rank)),
            "m{} has erased rank {}, which may yet act", id, rank);
  }
}

void Node::read_fates(Rank rank, const wire::Record& record, std::uint32_t& heard,
                      const std::function<void(Rank)>& hear) const {
  const auto [fate, count] = record.as<wire::Fates>().value();
  if (fate != wire::Fate::kFailed) return;
  require(heard < count, "rank {} was told of failures, and none is new", rank);
  while (heard < count) hear(failures_.at(directory_.family_of(rank)).at(heard++));
}

void Node::machine_changed(MachineId machine, protocol::MachineState state) {
  if (is_parted(state)) connections_.drop(machine);
  if (machine == id) left_at_ = simulation_.scheduler.now();
  simulation_.attempts.machine_changed(id, machine, state);
  if (state == protocol::MachineState::kRetired) simulation_.arrivals.retired(*this, machine);
  simulation_.membership.machine_changed(id, machine, state);
}

void Node::health_changed(MachineId machine, const protocol::MachineHealth& health) {
  simulation_.health.health_changed(id, machine, health);
}

protocol::health::CoreReading Node::read_cores() { return simulation_.health.read_cores(id); }

void Node::rank_failed(const protocol::RankEnd& end) {
  if (end.rank < simulation_.ranks.size()) simulation_.outcome.rank_failed(id, end.rank);
}

void Node::prepare_world(WorldId world) {
  if (!attempts_) return simulation_.later.prepare(*this, world);
  for (const Rank rank : directory_.ranks_of(world, id))
    simulation_.later.add_rank(*this, rank, attempts_->script_of(world));
}

void Node::world_started(WorldId world) {
  attempts_ ? attempts_->start_ranks(world) : simulation_.later.started(*this, world);
}

void Node::world_refused(std::uint64_t token) {
  attempts_ ? simulation_.statistics.count("attempts refused")
            : simulation_.later.refused(*this, token);
}

void Node::dismiss_world(WorldId world) { simulation_.later.dismiss(*this, world); }

void Node::world_ended(WorldId world, const protocol::Verdict& verdict) {
  if (!attempts_) simulation_.later.ended(*this, world, verdict);
}

void Node::machine_added(MachineId machine, std::uint64_t token) {
  simulation_.arrivals.added(*this, machine, token);
}

void Node::machine_joined(MachineId machine) {
  if (machine == id) joined_at_ = simulation_.scheduler.now();
  simulation_.arrivals.joined(*this, machine);
}

void Node::set_aside(MachineId machine, const std::optional<protocol::LifelineWord>& word) {
  connections_.set_aside(machine, word);
  simulation_.last_copies.set_aside(*this, machine);
  simulation_.scheduler.trace("m{} hears that m{} is set aside", id, machine);
  simulation_.statistics.count(word ? "absences heard of" : "absences heard of beside others");
}

void Node::fence(std::uint32_t view) {
  connections_.fence(view);
  simulation_.scheduler.trace("m{} fences its crash by view {}", id, view);
}

void Node::seated_again(MachineId machine) {
  connections_.seated_again(machine);
  simulation_.scheduler.trace("m{} hears that m{} has a new seat", id, machine);
  simulation_.statistics.count("new seats heard of");
}

void Node::machine_established(MachineId machine) {
  if (machine != id || id < simulation_.plan.job.machines.size() ||
      std::exchange(is_established_, true)) {
    return;
  }
  simulation_.statistics.count("machines established");
  simulation_.statistics.note("seconds until a machine is established",
                              seconds(simulation_.scheduler.now() - joined_at_));
}

void Node::admission_refused(std::uint64_t token, const std::string& why) {
  simulation_.arrivals.refused(*this, token, why);
}

void Node::lock_event(const protocol::LockEvent& event) {
  if (event.mirrored.empty()) simulation_.locks.lock_event(event);
}

void Node::checkpoint_event(const protocol::CheckpointEvent& event) {
  simulation_.mirrors.event(event);
}

}  // namespace tidelock::simulator
