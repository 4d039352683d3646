#include "mpi/port/account.hpp"

#include <sched.h>

#include <algorithm>
#include <utility>

namespace tidelock::mpi::port {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

constexpr int kWaitPerAllowance = 256;
constexpr Time kMostAllowance = 50us;
// A rank that is no longer awaited loses its lead after this much waiting for others.
constexpr Time kLongestLead = 1s;
// Slower polls have the program's own work between them.
constexpr Time kLongestIdlePoll = 1us;

wire::TimeAccount* account = nullptr;

void add(std::atomic<Time>& total, Time more) {
  total.store(total.load(kRelaxed) + more, kRelaxed);
}

bool is_computing() { return idleness.is_timed && account->use.load(kRelaxed) == Use::kComputing; }

// Returns how long the last use took. In this order, a reader misses that time for a moment, and
// never sees it twice.
Time turn_to(Use next, Time now) {
  const Use last = account->use.load(kRelaxed);
  const Time length = std::max(now - account->since.load(kRelaxed), 0ns);
  account->since.store(now, kRelaxed);
  account->use.store(next, std::memory_order_release);
  std::atomic<Time>& total = account->spent[static_cast<std::size_t>(last)];
  total.store(total.load(kRelaxed) + length, std::memory_order_release);
  return length;
}

// A vote by majority, in which each wait has the weight of its length.
void vote_for(Rank rank, Time length) {
  static Time lead{};
  const Time next = account->awaited.load(kRelaxed) == rank ? lead + length : lead - length;
  if (next < 0ns) account->awaited.store(rank, kRelaxed);
  if (account->awaited.load(kRelaxed) == rank) add(account->for_awaited, length);
  lead = std::min(std::chrono::abs(next), kLongestLead);
}

void end_wait(Rank awaited, Time in_vain_at, Time now) {
  const Time length = turn_to(Use::kComputing, now);
  add(account->polled_in_vain, std::max(length - (now - in_vain_at), 0ns));
  vote_for(awaited, length);
  idleness.allowance = std::min(idleness.allowance + length / kWaitPerAllowance, kMostAllowance);
}

void set(wire::TimeAccount::Mark& mark, std::int64_t step, Time age) {
  mark.step = step;
  mark.age = age;
  mark.noted_at = read_clock();
}

}  // namespace

void open_account(wire::TimeAccount& own) {
  account = &own;
  own.awaited = kNobody;
  own.step = -1;
  own.since = read_clock();
  own.opened_at = own.since.load();
  idleness = {.is_timed = true, .allowance = kMostAllowance};
}

Spending::Spending(Use use) : counts_(is_computing()) {
  if (counts_) turn_to(use, read_clock());
}

Spending::~Spending() {
  if (counts_) turn_to(Use::kComputing, read_clock());
}

void note_step(std::int64_t step) {
  const std::int64_t last = account->step.load(kRelaxed);
  const std::uint64_t risen = last >= 0 && step > last ? step - last : 0;
  account->step.store(step, kRelaxed);
  account->steps.store(account->steps.load(kRelaxed) + risen, kRelaxed);
}

void note_saved(std::string_view name, std::int64_t step, Time age) {
  account->name = wire::CheckpointName::of(name);
  set(account->saved, step, age);
}

void note_restored(std::string_view name, std::int64_t step, Time age) {
  if (account->restored.noted_at.load() == Time{}) set(account->restored, step, age);
  account->step = std::max<std::int64_t>(step, 0);
  note_saved(name, step, 0s);  // nothing has been computed since
}

Resting::Resting() : counts_(is_computing()) {
  if (counts_) turn_to(idleness.use, idleness.in_vain_at = read_clock());
}

Resting::~Resting() {
  if (counts_) end_wait(idleness.awaited, idleness.in_vain_at, read_clock());
}

void note_wait(Use use, Rank awaited, Time began, Time ended) {
  if (!is_computing() || account->since.load(kRelaxed) > began) return;
  turn_to(use, began);
  end_wait(awaited, ended, ended);
}

void yield_in_vain() {
  const Time began = read_clock();
  sched_yield();
  note_wait(Use::kOtherWait, kNobody, began, read_clock());
}

void end_run_of_polls() {
  static Time began{};
  static unsigned polls_then = 0;
  if (!idleness.is_timed) return;
  const Time now = read_clock();
  const Time last = std::exchange(began, now);
  const unsigned polls = idleness.polls - std::exchange(polls_then, idleness.polls);
  if (polls <= idleness.polls && now - last < polls * kLongestIdlePoll)
    note_wait(Use::kOtherWait, kNobody, last, now);
}

}  // namespace tidelock::mpi::port
