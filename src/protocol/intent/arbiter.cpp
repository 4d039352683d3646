#include "protocol/intent/arbiter.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/timing.hpp"

namespace tidelock::protocol::intent {

using wire::Intent;
using Step = wire::IntentRecord::Step;

Arbiter::Arbiter(const Member& self) : self_(self) {
  for (const Rank member : self.ranks) {
    if (!self.has_failed(member)) holders_.try_emplace(member);
  }
}

void Arbiter::hear(Rank member, const wire::IntentRecord& status) {
  const bool waits = status.wanted == Intent::kExclusive || status.wanted == Intent::kAll;
  const auto holder = holders_.find(member);
  if (waits && holder != holders_.end() && holder->second.granted == status.number) {
    return;  // it has crossed its grant
  }
  for (Waiters& each : waiters_) each.erase(member);
  if (waits) waiters(status.wanted)[member] = status.number;
  note(member, common_to(status.intent, Intent::kEither));
  advance();
}

// Recalls whatever is in the way of the goal, once.
void Arbiter::note(Rank member, Intent may_hold) {
  if (may_hold == Intent::kNone) {
    holders_.erase(member);
  } else {
    holders_[member].may_hold = may_hold;
  }
  if (is_within(may_hold, goal_)) {
    recalled_.erase(member);
  } else if (recalled_.try_emplace(member, self_.now).second) {
    self_.send(member, {.step = Step::kRecall, .intent = goal_});
  }
}

// The two intents take turns, and each turn serves all who wait for it.
void Arbiter::advance() {
  for (;;) {
    if (const Intent goal = next_goal(); goal != goal_) aim_at(goal);
    if (goal_ == Intent::kEither || waiters(goal_).empty()) return;
    if (!recalled_.empty()) break;
    is_joinable_ = false;
    grant(goal_);
  }
  if (is_joinable_) grant(opposite_of(goal_));
}

// A waiter whose machine has been given up counts again when that returns.
Intent Arbiter::next_goal() {
  const auto is_wanted = [&](Intent intent) {
    return std::ranges::any_of(waiters(intent),
                               [&](auto& each) { return self_.is_live(each.first); });
  };
  if (goal_ != Intent::kEither && is_wanted(goal_)) return goal_;
  for (const Intent intent : {Intent::kExclusive, Intent::kAll}) {
    if (is_wanted(intent)) return intent;
  }
  return recalled_.empty() ? goal_ : Intent::kEither;  // those who wanted it have gone
}

void Arbiter::aim_at(Intent goal) {
  goal_ = goal;
  aimed_at_ = self_.now;
  is_joinable_ = false;
  const std::map<Rank, Time> earlier = std::exchange(recalled_, {});
  for (const auto& [member, holder] : holders_) {
    const bool in_the_way = !is_within(holder.may_hold, goal);
    if (in_the_way) recalled_.emplace_hint(recalled_.end(), member, self_.now);
    if (in_the_way || earlier.contains(member)) {
      self_.send(member, {.step = Step::kRecall, .intent = goal});
    }
  }
}

void Arbiter::grant(Intent intent) {
  for (const auto& [member, number] : std::exchange(waiters(intent), {})) {
    self_.send(member,
               {.number = number, .step = Step::kGrant, .intent = intent, .wanted = passed_over_});
    holders_[member].granted = number;
    note(member, intent);
  }
}

void Arbiter::tick() {
  for (Waiters& each : waiters_) {
    std::erase_if(each, [&](const auto& waiter) { return self_.has_failed(waiter.first); });
  }
  pass_over_the_silent();
  is_joinable_ = may_join();
  advance();
}

// A side that is outnumbered must not disturb the rest with its overtaking once it is heard again.
void Arbiter::pass_over_the_silent() {
  const bool may_overtake = !self_.host.is_outnumbered();
  for (auto next = recalled_.begin(); next != recalled_.end();) {
    const auto [member, since] = *next++;
    if (self_.has_failed(member)) {
      note(member, Intent::kNone);
    } else if (!self_.is_live(member) && may_overtake) {
      overtake(member);
    } else if (self_.now - since >= timing::kProbeEvery) {
      self_.host.depend_on(member);
      if (!self_.is_live(member)) decline();
    }
  }
}

// A waiter that reaches one machine more need not be outnumbered, and would then wait for ever.
void Arbiter::decline() {
  if (self_.now < next_decline_) return;
  next_decline_ = self_.now + timing::kProbeEvery;
  for (const Waiters& each : waiters_) {
    for (const auto& [member, number] : each) self_.send(member, {.step = Step::kDecline});
  }
}

std::optional<Rank> Arbiter::stuck_member() const {
  const Time limit = self_.detour_after();
  for (const auto& [member, since] : recalled_) {
    if (self_.now - since >= limit && self_.host.stuck_for(member) >= limit) return member;
  }
  return std::nullopt;
}

// The member must learn of it even if this machine is lost before the member is heard again.
void Arbiter::overtake(Rank member) {
  self_.host.note_loser(member);
  if (goal_ == Intent::kExclusive) passed_over_ = Intent::kAll;
  self_.send(member, {.step = Step::kOvertake, .intent = goal_});
  if (const auto successor = self_.successor()) {
    self_.send(*successor, {.number = member, .step = Step::kPassOn, .intent = goal_});
  }
  note(member, common_to(holders_[member].may_hold, goal_));
}

// A holder may be waiting for a rank that would join it, but those that keep joining would starve
// the goal. So nobody joins at first, nor in the first half of each doubling of the wait, which in
// the end outlasts any epoch. That would be in vain while a holder has stayed as long as such a
// spell. Nor may it bring a holder near the hold limit, unless that is 0.
bool Arbiter::may_join() const {
  const Time waited = self_.now - aimed_at_;
  if (recalled_.empty() || waited < timing::kFirstSpell) return false;
  for (const auto& [member, holder] : holders_) {
    // A silent member has not said what it holds, but beside the others that cannot be the goal.
    if (holder.may_hold == goal_ && !self_.is_live(member)) continue;
    if (holder.may_hold != opposite_of(goal_)) return false;
  }
  Time held{};  // by the oldest
  for (const auto& [member, since] : recalled_) held = std::max(held, self_.now - since);
  if (held >= waited / 2 || (self_.hold_limit != 0s && held >= self_.hold_limit / 2)) return true;
  const auto halves = static_cast<std::uint64_t>(2 * waited / timing::kFirstSpell);
  return (halves & std::bit_floor(halves) / 2) != 0;
}

void Arbiter::resign() {
  for (const Waiters& each : waiters_) {
    for (const auto& [member, number] : each) self_.send(member, {.step = Step::kTerm});
  }
}

}  // namespace tidelock::protocol::intent
