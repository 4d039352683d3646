#include "mpi/port/account.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/scramble.hpp"

namespace tidelock::mpi::port {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

// A sample and a label each cost 100 to 400 ns.
constexpr Time kWaitPerSample = 200us;
constexpr int kWaitPerAllowance = 1024;
constexpr int kTimesRarerInCrowd = 10;  // where many ranks wait at once on each core
constexpr Time kMostAllowance = 50us;
constexpr int kRarestSample = 256;
constexpr int kLongWaitOverMean = 16;
// A sample that would stand for more has met a stop, which says nothing of the other waits.
constexpr Time kMostForOthers = 100ms;
// A rank that is no longer awaited loses its lead after this much waiting for others.
constexpr Time kLongestLead = 1s;
// Slower polls have the program's own work between them.
constexpr Time kLongestIdlePoll = 3us;
constexpr Time kLongestTurn = 100ms;  // of others on its core

wire::TimeAccount* account = nullptr;
int sample_weight = 1;
int thrift = 1;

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

void note_wait(Rank awaited, Time length, Time in_vain) {
  add(account->polled_in_vain, in_vain);
  vote_for(awaited, length);
  idleness.allowance =
      std::min(idleness.allowance + length / (kWaitPerAllowance * thrift), kMostAllowance);
}

// For waits that the account has taken for computing.
void credit(Use use, Rank awaited, Time length, Time in_vain) {
  if (!is_computing()) return;
  add(account->spent[static_cast<std::size_t>(Use::kComputing)], -length);
  add(account->spent[static_cast<std::size_t>(use)], length);
  note_wait(awaited, length, in_vain);
}

void take_sample(Time length, Time in_vain) {
  const Time per_sample = kWaitPerSample * thrift;
  static Time mean = per_sample;
  const auto for_all = [](Time own) {
    return own + std::min((sample_weight - 1) * own, kMostForOthers);
  };
  credit(idleness.use, idleness.awaited, for_all(length), for_all(in_vain));
  mean += (std::min(length, 2 * per_sample) - mean) / 8;
  sample_weight =
      static_cast<int>(std::clamp<Time::rep>(per_sample / (mean + 1ns), 1, kRarestSample));
  idleness.long_wait = std::clamp(kLongWaitOverMean * mean, Idleness::kLeastLongWait, per_sample);
}

// Since the last call.
bool has_lost_core() {
  static long switches = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(switches, usage.ru_nivcsw) != usage.ru_nivcsw;
}

void set(wire::TimeAccount::Mark& mark, std::int64_t step, Time age) {
  mark.step = step;
  mark.age = age;
  mark.noted_at = read_clock();
}

}  // namespace

void open_account(wire::TimeAccount& own, bool is_crowded) {
  thrift = is_crowded ? kTimesRarerInCrowd : 1;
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

void note_between_tasks(std::string_view queue) {
  const std::string prefix = std::string(queue.substr(0, wire::CheckpointName::kLongest - 1)) + '/';
  const std::string_view last = account->name.text();
  if (!last.empty() && !last.starts_with(prefix)) return;  // its state spans tasks
  account->step = -1;
  note_saved(prefix, -1, 0s);
}

void Polling::open() {
  if (!is_computing()) return;
  if (idleness.began == Time{} || idleness.began == Idleness::kNotPolling)
    idleness.began = idleness.in_vain_at = read_clock();
  idleness.is_open = true;
  turn_to(idleness.use, idleness.began);
}

void Polling::end() {
  const Time began = std::exchange(idleness.began, Idleness::kNotPolling);
  if (!idleness.is_timed) idleness.until_sample = std::numeric_limits<int>::max();
  const bool is_sample = idleness.until_sample <= 0;
  if (!idleness.is_open && !is_sample) return;
  const Time now = read_clock();
  const Time in_vain = std::min(idleness.in_vain_at, now) - began;
  if (std::exchange(idleness.is_open, false)) {
    note_wait(idleness.awaited, turn_to(Use::kComputing, now), in_vain);
  } else if (is_computing()) {
    take_sample(now - began, in_vain);
  }
  // At random, so that samples do not keep step with the program.
  if (is_sample) {
    idleness.until_sample = 1 + static_cast<int>(scramble(now.count()) % (2 * sample_weight - 1));
  }
}

void credit_waits_at_gates(Rank owner) {
  const Time length = std::exchange(idleness.at_gates, 0ns);
  credit(Use::kLock, owner, length, length);
}

void yield_in_vain() {
  const Polling polling;
  sched_yield();
  idleness.in_vain_at = Time::max();
  idleness.polls = 0;
}

void end_run_of_polls() {
  static Time began{};
  static unsigned polls_then = 0;
  static bool was_idle = false;
  if (!idleness.is_timed) return;
  const Time now = read_clock();
  const Time last = std::exchange(began, now);
  const unsigned polls = idleness.polls - std::exchange(polls_then, idleness.polls);
  const bool is_unbroken = polls <= idleness.polls && account->since.load(kRelaxed) <= last;
  const bool is_idle = is_unbroken && now - last < polls * kLongestIdlePoll;
  const bool follows_idle = std::exchange(was_idle, is_idle) && is_unbroken;
  if (is_idle || (follows_idle && now - last < kLongestTurn && has_lost_core()))
    credit(Use::kOtherWait, kNobody, now - last, now - last);
}

}  // namespace tidelock::mpi::port
