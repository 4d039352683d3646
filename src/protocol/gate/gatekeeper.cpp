#include "protocol/gate/gatekeeper.hpp"

#include <algorithm>

#include "data/strided.hpp"

namespace tidelock::protocol {

using wire::Gate;
using wire::Seat;

Gatekeeper::Gatekeeper(std::unique_ptr<GateSite> site)
    : site_(std::move(site)), gate_(site_->gate()), seats_(site_->address().seats) {
  shut();
  finished();
  gate_.had_lockless.store(false);
  gate_.token.store(site_->address().token);
}

// The window's memory may go at once, so nobody may be left storing to it, or count what it reads.
Gatekeeper::~Gatekeeper() {
  shut();
  gate_.token.store(0);
  meet_newcomers([](std::size_t, const wire::Lock&, Sight) {});
  for (std::size_t first = 0; first < seats_; first += 64) {
    for (std::uint64_t bits = gate_.present[first / 64].load(); bits != 0; bits &= bits - 1) {
      vacate(first + std::countr_zero(bits));
    }
  }
  finished();
  open({});
}

std::size_t Gatekeeper::seat_of(Rank rank) const {
  const std::size_t seat = site_->seat_of(rank);
  return seat < seats_ && rank_at(seat) == rank ? seat : kNobody;
}

bool Gatekeeper::is_used_by(std::size_t seat) const {
  const bool present = (gate_.present[seat / 64].load() >> seat % 64 & 1) != 0;
  return present || Gate::Occupant::in(gate_.word.load()) == seat + 1;
}

std::size_t Gatekeeper::occupant() const {
  const std::size_t seat = Gate::Occupant::in(found_)-1;
  return seat < seats_ ? seat : kNobody;
}

void Gatekeeper::shut(std::size_t dead) {
  dead_ = dead;
  found_ = gate_.word.fetch_or(Gate::kWanted);
  if (occupant() == kNobody || (found_ & Gate::kFenced) != 0) return;
  if (occupant() != dead) site_->linger();
  found_ = gate_.word.load();
  while (occupant() != kNobody &&
         !gate_.word.compare_exchange_weak(found_, found_ | Gate::kFenced)) {
  }
  if (occupant() == kNobody || (found_ & Gate::kArmed) == 0) return;
  recalled_ = site_->recall(occupant());
  if (!recalled_ && occupant() != dead) site_->halt(occupant());
}

Time Gatekeeper::left_by(Time now) const {
  const Time stamp = gate_.stamp_at_unlock.load();
  return gate_.had_lockless.load() || stamp >= now ? now : stamp + Time(1);
}

std::optional<Gatekeeper::Interrupted> Gatekeeper::interrupted_write() const {
  if (occupant() == kNobody || (found_ & Gate::kArmed) == 0) return {};
  const wire::Stage& stage = site_->stage(occupant());
  const wire::Stage::Progress progress =
      recalled_ ? wire::Stage::Progress{static_cast<std::uint32_t>(*recalled_)}
                : stage.progress.load();
  const auto [written, next, place] = progress;
  if (written == 0 && next == 0) return {};  // its runs may be half described
  return Interrupted::on(stage, progress).value_or(Interrupted{.written = {Run{}}});
}

std::optional<Gatekeeper::Interrupted> Gatekeeper::Interrupted::on(const wire::Stage& stage,
                                                                   wire::Stage::Progress progress) {
  const auto [written, next, place] = progress;
  const std::size_t count = std::min<std::size_t>(stage.run_count.load(), stage.runs.size());
  const std::vector runs(stage.runs.begin(), stage.runs.begin() + count);
  const std::int64_t end = std::int64_t{written} + next;
  if (place + wire::Stage::kToOldValue + next > std::ssize(stage.values) ||
      !std::ranges::all_of(runs, wire::is_sane) || end > packed_bytes(runs)) {
    return {};
  }
  return Interrupted{slice(runs, 0, written), slice(runs, written, end),
                     Bytes(stage.values).subspan(place, next),
                     Bytes(stage.values).subspan(place + wire::Stage::kToOldValue, next)};
}

bool Gatekeeper::Interrupted::is_shown_by(Bytes found) const {
  for (std::size_t i = 0; i < value.size(); ++i) {
    if (found[i] == value[i] && found[i] != old_value[i]) return true;
  }
  return std::ranges::equal(found, value);
}

// A fenced rank stays inside until it has noticed, so that its unguarded stores hit nothing in use.
void Gatekeeper::finished() {
  const bool gone = occupant() == dead_;
  if (gone && dead_ != kNobody) site_->forget(dead_);
  if (gone && dead_ != kNobody && (found_ & Gate::kAdmitting) != 0) {
    std::atomic<std::uint64_t>& state = gate_.seats[dead_].state;
    if ((state.load() & Seat::kKnown) == 0) state.store(Seat::vacated(state.load()));
  }
  const std::uint64_t over = gone ? Gate::kOccupancy : Gate::kArmed;
  if ((found_ & over) != 0) gate_.word.fetch_and(~over);
  found_ &= ~(over | Gate::kAdmitted | Gate::Count::kMask);
}

void Gatekeeper::open(const Terms& terms) {
  gate_.newest_report.store(terms.newest_report, std::memory_order_relaxed);
  gate_.engine_begin.store(terms.only_for_engine.begin, std::memory_order_relaxed);
  gate_.engine_end.store(terms.only_for_engine.end, std::memory_order_relaxed);
  gate_.kept_begin.store(terms.unsaved.begin, std::memory_order_relaxed);
  gate_.kept_end.store(terms.unsaved.end, std::memory_order_relaxed);
  const std::uint64_t word =
      Gate::Writes::set(0, Gate::Writes::in(found_) + 1) | (terms.barred ? Gate::kBarred : 0) |
      (terms.for_long ? Gate::kForLong : 0) | (terms.unsaved.empty() ? 0 : Gate::kKeepLog);
  if (occupant() == kNobody) return gate_.word.store(word, std::memory_order_release);
  std::uint64_t seen = gate_.word.load();
  while (!gate_.word.compare_exchange_weak(seen, word | (seen & Gate::kOccupancy))) {
  }
}

Gatekeeper::Sight Gatekeeper::sight_of(std::size_t seat, std::uint64_t state) const {
  constexpr std::uint64_t kOurs = Seat::kHeld | Seat::kKnown;
  return {(state & kOurs) == kOurs, Seat::round_of(state),
          gate_.seats[seat].uses.load(std::memory_order_relaxed)};
}

std::optional<wire::Lock> Gatekeeper::get_to_know(std::size_t seat, Sight& sight) {
  if (seat >= seats_ || (seat == occupant() && (found_ & Gate::kAdmitting) != 0)) return {};
  if (rank_at(seat) == kMostRanks) return {};
  Seat& place = gate_.seats[seat];
  std::uint64_t state = place.state.load();
  do {
    if ((state & (Seat::kHeld | Seat::kKnown)) != Seat::kHeld) return {};
  } while (!place.state.compare_exchange_weak(state, state | Seat::kKnown));
  sight = sight_of(seat, state | Seat::kKnown);
  return wire::Lock{
      .epoch = place.epoch.load(),
      .mode = (state & Seat::kExclusive) != 0 ? wire::Mode::kExclusive : wire::Mode::kShared,
      .direct = place.direct.load() != 0};
}

std::optional<Gatekeeper::Sight> Gatekeeper::offer(std::size_t seat, wire::EpochId epoch,
                                                   wire::Mode mode) {
  Seat& place = gate_.seats[seat];
  const std::uint64_t state = place.state.load();
  if (occupant() != kNobody || (state & Seat::kHeld) != 0) return {};
  const std::uint64_t taken = Seat::taken(state, mode) | Seat::kKnown;
  gate_.present[seat / 64].fetch_or(std::uint64_t{1} << seat % 64);
  gate_.has_exclusive.store(mode == wire::Mode::kExclusive);
  place.epoch.store(epoch, std::memory_order_relaxed);
  place.state.store(taken, std::memory_order_release);
  return sight_of(seat, taken);
}

Gatekeeper::Sight Gatekeeper::vacate(std::size_t seat) {
  std::atomic<std::uint64_t>& state = gate_.seats[seat].state;
  std::uint64_t seen = state.load();
  while (sight_of(seat, seen).held && !state.compare_exchange_weak(seen, Seat::vacated(seen))) {
  }
  return sight_of(seat, seen);
}

}  // namespace tidelock::protocol
