#include "mpi/rma/gate_wait.hpp"

#include "base/mutex.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/patience.hpp"

namespace tidelock::mpi::rma {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// A rank that joins the engine's queue sends every later one there too, until the queue is empty.
// So it first outwaits any short epoch, even one whose holder has lost its core for a while.
constexpr Time kLongWait = 2ms;
constexpr Time kLongWaitInCrowd = 20ms;
constexpr Time kShortWait = 20us;
constexpr Time kYieldEvery = 10us;
constexpr int kRestsPerLook = 3;
// Each look takes cache lines from whoever is inside. So where many pass, a waiter looks seldom.
constexpr Time kLeastPause = 100ns;
constexpr Time kMostPausePerRank = 750ns;
// How long others may pass the first in line.
constexpr Time kPassingTime = 8us;
constexpr Time kPulseEvery = 5us;
constexpr Time kStalledAfter = 25us;

bool is_crowded() { return port::channel.page->pacing.crowded; }

void advance(std::atomic<std::uint64_t>& number, std::uint64_t least) {
  std::uint64_t seen = number.load(kRelaxed);
  while (seen < least && !number.compare_exchange_weak(seen, least, kRelaxed)) {
  }
}

}  // namespace

// Where ranks share cores, the first in line would seldom be running.
GateWait::GateWait(const protocol::GateUser& user, LinePlace& turn)
    : user_(user),
      turn_(turn),
      line_(is_crowded() ? nullptr : turn.line),
      pause_(kLeastPause),
      obstacle_(user.obstacle()) {}

GateWait::~GateWait() {
  port::note_wait_at_gate(turn_.owner, now_ - began_);
  if (!ticket_) return;
  turn_.began = now_;
  turn_.passes = 0;
  if (line_->claimed.load(kRelaxed)) line_->claimed.store(false, kRelaxed);
  advance(line_->first, *ticket_ + 1);
}

void GateWait::pass(Time span) {
  for (const Time end = now_ + span; now_ < end; now_ = read_clock()) {
    // The holder may be the core's other hardware thread, which reading the clock would slow.
    for (int i = 0; i < kRestsPerLook; ++i) relax_core();
    port::serve_delegations();  // the holder may be waiting for that
    if (now_ - yielded_ < (port::shares_core() ? 1us : kYieldEvery)) continue;
    sched_yield();
    yielded_ = read_clock();
  }
}

bool GateWait::await_turn() {
  const std::uint64_t ticket = *(ticket_ = line_->tickets.fetch_add(1, kRelaxed));
  std::uint64_t sign = 0;
  Time moved = now_;
  for (std::uint64_t first = 0; (first = line_->first.load(kRelaxed)) < ticket; pass(kLeastPause)) {
    if (now_ - began_ > kLongWait) return false;
    const std::uint64_t before = std::exchange(sign, first + line_->pulse.load(kRelaxed));
    if (sign != before) moved = now_;
    if (static_cast<std::uint64_t>((now_ - moved) / kStalledAfter) >= ticket - first) {
      advance(line_->first, ticket);
    }
  }
  first_since_ = pulsed_ = now_;
  // Where passes come thick and fast, a try would cut some ranks' turns shorter than others'. So
  // it waits for the rank that has used up its own to join the line.
  if (turn_.excludes && began_ - turn_.began < kPassingTime / LinePlace::kPasses *
                                                   static_cast<Time::rep>(turn_.passes + 1)) {
    const std::uint64_t tickets = line_->tickets.load(kRelaxed);
    while (now_ - first_since_ < kPassingTime && line_->tickets.load(kRelaxed) == tickets) {
      pass(kLeastPause);
    }
  }
  return true;
}

bool GateWait::until_next_try(Answer answer) {
  const Time long_wait = is_crowded() ? kLongWaitInCrowd : kLongWait;
  if (now_ - began_ > (answer == Answer::kSoon ? long_wait : kShortWait)) return false;
  if (line_ != nullptr && !ticket_ && answer == Answer::kSoon) return await_turn();
  const bool passed = std::exchange(obstacle_, user_.obstacle()) != user_.obstacle();
  if (passed) pause_ = std::min(4 * pause_, kMostPausePerRank * user_.seats());
  if (ticket_) {
    const Time left = first_since_ + kPassingTime - now_;
    if (left <= 0ns && !line_->claimed.load(kRelaxed)) line_->claimed.store(true, kRelaxed);
    pause_ = std::max(std::min(pause_, left), kLeastPause);
    if (now_ - pulsed_ >= kPulseEvery) pulsed_ = now_, line_->pulse.fetch_add(1, kRelaxed);
  }
  pass(pause_);
  return true;
}

}  // namespace tidelock::mpi::rma
