#include "engine/workers/crew.hpp"

#include <pthread.h>
#include <sched.h>

#include "base/affinity.hpp"
#include "base/clock.hpp"
#include "base/point.hpp"

namespace tidelock::engine {
namespace {

using protocol::DataPath;
using wire::WorkerState;

// A worker that is never idle would otherwise starve the ranks that share its core.
constexpr int kTurnsPerYield = 4;
constexpr std::size_t kLooksPerTurn = 16;  // at other workers
constexpr unsigned kTurnsPerStandIn = 4;
constexpr int kPollsPerRound = 8;  // each reads a connection once

}  // namespace

Crew::Crew(const Parts& parts, const std::vector<Placement>& placements)
    : parts_(parts), awake_(placements.size()) {
  for (const Placement& placement : placements) {
    const std::size_t number = workers_.size();
    Worker& worker = workers_.emplace_back(parts_.page.workers[number]);
    worker.set = number * parts_.transport.sets() / placements.size();
    worker.processors = placement.processors;
    worker.is_shared = placement.ranks.size() > 1;
    for (const std::size_t slot : placement.ranks) {
      worker_of_.resize(std::max(worker_of_.size(), slot + 1));
      worker_of_[slot] = number;
    }
  }
  std::size_t number = 0;
  for (const Ports::Slot& slot : parts_.ports.slots()) {
    workers_[worker_of_[number++ % worker_of_.size()]].slots.push_back(&slot);
    if (RankPort* port = slot.port) assign(*port);
  }
}

void Crew::assign(RankPort& port) const {
  const std::size_t slot = number_of(parts_.ports.slot_of(port.rank()));
  const std::size_t number = worker_of_[slot % worker_of_.size()];
  port.assign_worker(number, workers_[number].state);
}

bool Crew::is_round_over() const {
  return std::ranges::all_of(workers_, [&](const Worker& each) { return each.round == round_; });
}

Crew::~Crew() { stop(); }

void Crew::start() {
  for (Worker& worker : workers_) worker.thread = std::thread([this, &worker] { run(worker); });
}

void Crew::stop() {
  stopping_ = true;
  for (Worker& worker : workers_) worker.state.wake(parts_.bell);
  for (Worker& worker : workers_) {
    if (worker.thread.joinable()) worker.thread.join();
  }
}

void Crew::rouse() {
  if (Worker* listener = listener_.load(); listener != nullptr && awake_ == 0) {
    listener->state.wake(parts_.bell);
  }
}

Time Crew::last_turn() const {
  Time oldest = Time::max();
  for (const Worker& worker : workers_) oldest = std::min(oldest, worker.turn_at.load());
  return oldest;
}

void Crew::run(Worker& worker) {
  pthread_setname_np(pthread_self(), "tidelock-worker");
  bind_thread(worker.processors);
  CoreLender::own = &worker;
  while (!stopping_.load(std::memory_order_relaxed)) {
    if (parts_.page.pacing.crowded && worker.should_run_rounds()) run_rounds(worker);
    const bool active = work(worker);
    if (!worker.merging.waits(worker.now)) parts_.data.flush(worker.turn);
    rest(worker, active, show_mail(worker));
  }
  parts_.data.flush(worker.turn);
}

// Returns whether there was anything to do.
bool Crew::work(Worker& worker) {
  worker.round.store(round_.load(std::memory_order_acquire), std::memory_order_release);
  const bool active = take_turn(worker);
  const protocol::Now now = parts_.clock.now();
  worker.now = now.real;
  worker.turn_at.store(now.running, std::memory_order_relaxed);
  if (active) worker.active_at = worker.now;
  return active;
}

// The worker counts as asleep meanwhile, since it is slow to stand in for others.
void Crew::run_rounds(Worker& worker) {
  point("rounds_begin");
  worker.state.runs_rounds = true;
  worker.take(Precedence::kAtOnce);
  --awake_;
  for (Worker& other : workers_) other.state.call(parts_.bell);  // so that one of them listens
  for (Time ends_at{}, beat_at{}; !stopping_ && worker.should_run_rounds();) {
    const Time began = read_clock();
    worker.turn.beat = worker.rounds.beat();
    work(worker);
    for (int polls = 0; polls < kPollsPerRound && poll(worker, worker);) ++polls;
    if (began >= ends_at) {
      began >= beat_at ? parts_.data.flush(worker.turn) : parts_.data.flush_urgent(worker.turn);
      if (began >= beat_at) beat_at = Rounds::end_of(worker.rounds.beat(), began);
      ends_at = std::min(Rounds::end_of(worker.rounds.length(), began), beat_at);
    }
    parts_.data.publish(worker.turn);
    worker.turn.is_behind = worker.wake_ranks(Rounds::batch(worker.slots.size()));
    sleep_in_round(worker, ends_at);
  }
  worker.turn.beat = 0s;
  worker.turn.is_behind = false;
  ++awake_;
  worker.state.runs_rounds = false;
  worker.wake_ranks(worker.slots.size());
}

// A call that comes just before this sleep, and would have ended it, waits for the round's end.
void Crew::sleep_in_round(Worker& worker, Time until) {
  const Time left = until - read_clock();
  if (left <= 0s || parts_.data.chores().any()) return;
  worker.state.sleep = WorkerState::kInRound;
  futex_wait(worker.state.sleep, WorkerState::kInRound, left);
  worker.state.sleep = WorkerState::kAwake;
}

bool Crew::take_turn(Worker& worker) {
  bool active = serve_ranks(worker, worker);
  // With nothing to merge it with, a request should not wait behind what the network brings.
  if (active && !worker.is_shared) parts_.data.flush(worker.turn);
  worker.lend();
  active |= poll(worker, worker);
  worker.lend();
  if (parts_.data.chores().any_for(worker.turn, worker.now)) {
    parts_.data.chores().do_one(worker.turn);
    active = true;
  }
  // Nobody else reads the links of a worker that sleeps, so even a busy one must.
  const bool may_stand_in = !active || ++worker.turns % kTurnsPerStandIn == 0;
  return (may_stand_in && stand_in(worker)) || active;
}

bool Crew::serve_ranks(Worker& worker, const Worker& owner) {
  bool active = false;
  for (const Ports::Slot* slot : owner.slots) {
    RankPort* port = slot->port.load(std::memory_order_acquire);
    if (port == nullptr || !port->take_call()) continue;
    active = true;
    worker.merging.called(port->rank());
    parts_.data.outboxes().drain(worker.turn, port->rank(), DataPath::Reach::kUntilCongested);
    if (port->has_backlog()) parts_.data.ranks().republish(worker.turn, port->rank());
  }
  return active;
}

bool Crew::poll(Worker& worker, const Worker& owner) {
  // An answer should not wait for other requests, unless it can share their packets.
  const int most = worker.is_shared ? TcpTransport::kMostEvents : 1;
  return parts_.transport.poll(parts_.data, worker.turn, owner.set, most);
}

// Does the work of one other worker that is away.
bool Crew::stand_in(Worker& worker) {
  for (std::size_t i = 0; i < std::min(workers_.size(), kLooksPerTurn); ++i) {
    Worker& other = workers_[++worker.looks % workers_.size()];
    if (worker.now - timing::kAwayAfter < other.left_at.load(std::memory_order_relaxed)) continue;
    if (serve_ranks(worker, other)) return true;
    if (other.set == worker.set || !poll(worker, other)) return false;
    parts_.data.flush(worker.turn);
    if (has_free_core(other)) other.state.wake(parts_.bell);
    return true;
  }
  return false;
}

// Returns whether any of the worker's own ranks has been sent something, by any worker.
bool Crew::show_mail(Worker& worker) {
  parts_.data.publish(worker.turn);
  bool answered = false;
  for (const Ports::Slot* slot : worker.slots) {
    RankPort* port = slot->port.load(std::memory_order_acquire);
    if (port == nullptr || !port->take_news_of_mail()) continue;
    answered = true;
    if (worker.is_shared) worker.merging.answered(port->rank(), worker.now);
  }
  return answered;
}

// A yield is the quickest way to hand the core to a rank that waits. But a yield to anything that
// computes lasts a tick of the scheduler, whereas a sleeper gets the core back as soon as it wakes.
void Crew::rest(Worker& worker, bool active, bool answered) {
  if (parts_.page.pacing.has_one_core && worker.serves_short_steps()) {
    worker.take(Precedence::kNext);
    return sleep(worker);
  }
  // Ranks that get early copies poll for themselves, and are quickest alone.
  const bool may_yield =
      !worker.turn.follows_copies && (!worker.displaced || has_free_core(worker));
  worker.take(may_yield ? Precedence::kNone : Precedence::kAtOnce);
  const bool polls = worker.now - worker.active_at <= parts_.page.pacing.poll_for;
  if (may_yield && polls) {
    if (!answered && !is_worth_yielding(worker)) return;
    if (!active || answered || ++worker.busy_turns >= kTurnsPerYield) yield(worker);
  } else if (!active) {
    sleep(worker);
  }
}

// A rank that waits for input would only give the core back.
bool Crew::is_worth_yielding(const Worker& worker) const {
  return parts_.page.pacing.crowded || worker.now - worker.yielded_at >= timing::kLongestCoreHold ||
         !worker.all_ports(&RankPort::awaits_input);
}

bool Crew::has_free_core(const Worker& worker) { return worker.all_ports(&RankPort::is_waiting); }

void Crew::yield(Worker& worker) {
  worker.busy_turns = 0;
  const Time before = read_clock();
  worker.left_at.store(before, std::memory_order_relaxed);
  sched_yield();
  worker.left_at.store(Time::max(), std::memory_order_relaxed);
  worker.yielded_at = read_clock();
  worker.displaced = worker.yielded_at - before > timing::kLongYield;
}

// It is in the middle of a turn, so nobody is to stand in for it.
void Crew::Worker::lend() {
  if (state.runs_rounds || all_ports(std::not_fn(&RankPort::is_awaited)) ||
      (displaced && !has_free_core(*this))) {
    return;
  }
  const Time before = read_clock();
  sched_yield();
  displaced = read_clock() - before > timing::kLongYield;
}

void Crew::Worker::take(Precedence wanted) {
  if (std::exchange(precedence, wanted) != wanted) ask_for(wanted);
}

bool Crew::Worker::serves_short_steps() {
  short_steps.update(now, slots.size(), [&](std::size_t i) -> ShortSteps::Sample {
    const RankPort* port = slots[i]->port.load(std::memory_order_acquire);
    if (port == nullptr) return {};
    return {port->worked_us(), port->calls(), port->is_waiting()};
  });
  return short_steps.are_taken();
}

bool Crew::Worker::should_run_rounds() {
  if (slots.size() < Rounds::kLeastRanks) return false;
  rounds.update(now, slots.size(), [&](std::size_t i) {
    const RankPort* port = slots[i]->port.load(std::memory_order_acquire);
    return port != nullptr ? port->waits() : 0;
  });
  if (rounds.length() == 0s) return false;
  if (!state.runs_rounds) return 2 * count_ports(&RankPort::awaits_origins) >= slots.size();
  const auto is_patient = [](const RankPort* port) {
    return port->awaits_origins() || port->is_unhurried();
  };
  return 4 * count_ports(is_patient) >= slots.size();
}

// Each has its turn. Those that were woken before count until they have had the core.
// Returns whether that many are awake.
bool Crew::Worker::wake_ranks(std::size_t most_awake) {
  std::size_t awake = count_ports(
      [](const RankPort* port) { return port->awaits_origins() && !port->is_asleep(); });
  for (std::size_t looks = 0; looks < slots.size() && awake < most_awake; ++looks) {
    RankPort* port = slots[next_to_wake++ % slots.size()]->port.load(std::memory_order_acquire);
    if (port != nullptr && port->wake_if_due()) ++awake;
  }
  return awake >= most_awake;
}

bool Crew::is_needed(const Worker& worker) const {
  return stopping_ || parts_.data.chores().any() ||
         !worker.all_ports(std::not_fn(&RankPort::is_calling));
}

void Crew::sleep(Worker& worker) {
  parts_.data.flush(worker.turn);
  worker.left_at = Time::zero();
  Worker* nobody = nullptr;
  const bool listens = --awake_ == 0 && listener_.compare_exchange_strong(nobody, &worker);
  worker.state.sleep = listens ? WorkerState::kListening : WorkerState::kOnFutex;
  std::optional<std::size_t> ready;
  if (!is_needed(worker)) {
    if (listens) {
      ready = parts_.transport.listen(parts_.bell, timing::kLongestSleep);
    } else {
      futex_wait(worker.state.sleep, WorkerState::kOnFutex, timing::kLongestSleep);
    }
  }
  // One that was called, and not merely timed out, polls for a while.
  if (worker.state.sleep.exchange(WorkerState::kAwake) == WorkerState::kAwake || ready) {
    worker.active_at = read_clock();
  }
  if (listens) listener_ = nullptr;
  ++awake_;
  worker.left_at = Time::max();
  if (ready && *ready != worker.set) {
    parts_.transport.poll(parts_.data, worker.turn, *ready, TcpTransport::kMostEvents);
    parts_.data.flush(worker.turn);
  }
}

}  // namespace tidelock::engine
