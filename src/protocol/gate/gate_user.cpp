#include "protocol/gate/gate_user.hpp"

#include <algorithm>

#include "data/claim_line.hpp"

namespace tidelock::protocol {

namespace {

using Answer = GateUser::Answer;

constexpr auto kRelaxed = std::memory_order_relaxed;

// Even a store of the same value would take the cache line from its readers.
template <class T>
void change(std::atomic<T>& place, T value) {
  if (place.load(kRelaxed) != value) place.store(value, kRelaxed);
}

}  // namespace

// A rank that is inside also forgets the seats that it finds vacant. Its own may still be held, by
// an epoch whose release the engine has yet to read.
[[gnu::always_inline]] inline GateUser::Others GateUser::others_for(wire::Mode mode, bool inside) {
  const bool exclusive = mode == wire::Mode::kExclusive;
  if ((seat_.state.load(std::memory_order_acquire) & Seat::kHeld) != 0) return Others::kInTheWay;
  if (!exclusive && !gate_.has_exclusive.load(kRelaxed)) return Others::kCompatible;
  for (std::size_t i = 0; i * 64 < static_cast<std::size_t>(seats_); ++i) {
    const std::uint64_t mine = i == index_ / 64 ? std::uint64_t{1} << index_ % 64 : 0;
    const std::uint64_t present = gate_.present[i].load(kRelaxed);
    for (std::uint64_t rest = present & ~mine; rest != 0; rest &= rest - 1) {
      obstacle_ = gate_.seats[i * 64 + std::countr_zero(rest)].state.load();
      if ((obstacle_ & Seat::kHeld) == 0) continue;
      const bool shares = !exclusive && (obstacle_ & Seat::kExclusive) == 0;
      return shares ? Others::kCompatible : Others::kInTheWay;
    }
    if (inside) change(gate_.present[i], present & mine);
  }
  return Others::kNone;
}

Answer GateUser::begin_lock(const wire::Lock& lock) {
  const auto terms = [&](std::uint64_t word) {
    if (!is_open_to(kLockless) || gate_.newest_report.load() > lock.seen) return Answer::kNo;
    if ((word & Gate::kBarred) == 0) return Answer::kYes;
    return (word & Gate::kForLong) != 0 ? Answer::kUnlikely : Answer::kSoon;
  };
  // A waiter reads only what the holder does not write, so as not to slow it.
  if (others_for(lock.mode, false) == Others::kInTheWay) return Answer::kSoon;
  // The lines that a lock writes would otherwise come from other cores one after another.
  __builtin_prefetch(&latest_stamp_);
  claim_line(&gate_.word);
  claim_line(&seat_.state);
  if (lock.mode == wire::Mode::kExclusive) claim_line(&gate_.present[index_ / 64]);
  if (const Answer answer = terms(gate_.word.load()); answer != Answer::kYes) return answer;

  if (const Answer answer = step_in(Gate::kAdmitting); answer != Answer::kYes) return answer;
  if (const Answer answer = terms(word_); answer != Answer::kYes) return back_out(answer);
  const Others others = others_for(lock.mode, true);
  if (others == Others::kInTheWay) return back_out(Answer::kSoon);
  if (others == Others::kNone && (word_ & Gate::kKeepLog) == 0) next_ = Gate::Count::set(next_, 0);
  next_ |= Gate::kAdmitted;

  std::atomic<std::uint64_t>& present = gate_.present[index_ / 64];
  change(present, present.load(kRelaxed) | std::uint64_t{1} << index_ % 64);
  change(gate_.has_exclusive, lock.mode == wire::Mode::kExclusive);
  change(gate_.was_locked, true);
  seat_.epoch.store(lock.epoch, kRelaxed);
  seat_.direct.store(lock.direct, kRelaxed);
  seat_.state.store(Seat::taken(seat_.state.load(kRelaxed), lock.mode), std::memory_order_release);
  return Answer::kYes;
}

Answer GateUser::back_out(Answer answer) {
  leave();
  return answer;
}

bool GateUser::is_only_for_engine(std::span<const Run> runs) const {
  const Stretch bytes{gate_.engine_begin.load(kRelaxed), gate_.engine_end.load(kRelaxed)};
  return std::ranges::any_of(runs, [&](const Run& run) { return bytes.meets(run.stretch()); });
}

void GateUser::give_way() {
  if ((word_ & Gate::kAdmitting) != 0) {
    // Only a seat that the engine does not know can be this step's.
    std::uint64_t state = seat_.state.load();
    if ((state & Seat::kKnown) == 0)
      seat_.state.compare_exchange_strong(state, Seat::vacated(state));
  }
  is_detained();
}

bool GateUser::is_detained() {
  std::uint64_t seen = gate_.word.load();
  const auto next = [&] {
    return (seen & Gate::kArmed) != 0 ? seen | Gate::kYielded : seen & ~Gate::kOccupancy;
  };
  while (Gate::Occupant::in(seen) == index_ + 1) {
    if (next() == seen) return true;
    invariant((seen & Gate::kFenced) != 0, "a step fails only when it is fenced");
    if (gate_.word.compare_exchange_weak(seen, next())) seen = next();
  }
  return false;
}

}  // namespace tidelock::protocol
