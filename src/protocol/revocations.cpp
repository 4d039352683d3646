#include "protocol/revocations.hpp"

#include "protocol/timing.hpp"

namespace tidelock::protocol {

using Step = wire::RevocationStep::Step;
using wire::Revocation;

void Revocations::revoke(Rank rank, const Revocation& revocation, bool wants_answer, Time now) {
  const ContextId context = revocation.head.context;
  if (!finished_.contains(context) && !pending_.contains(context)) {
    if (auto machines = machines_to_ask(revocation)) {
      Pending& led = begin(revocation, self_, false, now);
      led.awaited = *std::move(machines);
      const std::vector<std::byte> whole = revocation.encode();
      for (const MachineId to : led.awaited)
        host_.send_step(to, {context, Step::kAsk, led.is_window}, whole);
      settle_if_fenced(led);
    } else {
      host_.gossip(directory_.family_of(rank), revocation, wants_answer);
    }
  }
  if (!wants_answer) return;
  const auto found = pending_.find(context);
  found != pending_.end() ? found->second.callers.push_back(rank)
                          : host_.answer(rank, revocation.head);
}

bool Revocations::knows_members(const Revocation& revocation) const {
  return !revocation.members.empty() && revocation.members.back().last < host_.ranks_known();
}

WorldId Revocations::family_of(const Pending& pending) const {
  return directory_.family_of(pending.revocation.members.front().first);
}

// Nothing if it must go by gossip.
std::optional<std::set<MachineId>> Revocations::machines_to_ask(
    const Revocation& revocation) const {
  if (!knows_members(revocation) || is_final(host_.state(self_))) return std::nullopt;
  std::set<MachineId> machines;
  for (const auto& [first, last, stride] : revocation.members) {
    for (std::uint64_t rank = first; rank <= last; rank += stride) {
      const MachineId home = directory_.machine_of(static_cast<Rank>(rank));
      if (home == self_ || home == kNowhere || is_final(host_.state(home))) continue;
      machines.insert(home);
      if (host_.state(home) != MachineState::kLive || machines.size() == kMostMachines)
        return std::nullopt;
    }
  }
  return machines;
}

Revocations::Pending& Revocations::begin(const Revocation& revocation, MachineId leader,
                                         bool is_window, Time now) {
  is_window |= host_.fence_members(revocation);
  Pending& pending = pending_[revocation.head.context];
  pending = {revocation, leader, now + timing::kRevocationWait, is_window};
  if (!is_window) host_.tell_members(family_of(pending), revocation);
  return pending;
}

void Revocations::receive(MachineId from, Bytes step, Time now) {
  const auto head = wire::take<wire::RevocationStep>(step);
  if (!head || is_final(host_.state(self_))) return;
  const auto found = pending_.find(head->context);
  const bool is_pending = found != pending_.end();
  if (head->step == Step::kSettled) {
    if (is_pending && found->second.leader != self_) finish(head->context);
  } else if (is_pending && found->second.awaited.erase(from) != 0) {
    // Two leaders take each other's questions for answers.
    if (head->step == Step::kFenced) found->second.followers.push_back(from);
    settle_if_fenced(found->second);
  } else if (head->step == Step::kAsk) {
    follow(from, *head, step, now);
  }
}

void Revocations::follow(MachineId from, const wire::RevocationStep& ask, Bytes tail, Time now) {
  if (!finished_.contains(ask.context) && !pending_.contains(ask.context)) {
    const auto revocation = Revocation::decode(tail);
    if (!revocation || revocation->head.context != ask.context || !knows_members(*revocation))
      return;
    begin(*revocation, from, ask.is_window != 0, now);
  }
  host_.send_step(from, {ask.context, Step::kFenced}, {});
}

void Revocations::hear_gossip(WorldId family, const Revocation& revocation) {
  const ContextId context = revocation.head.context;
  if (pending_.contains(context)) return finish(context);
  if (finished_.contains(context)) return;
  host_.tell_members(family, revocation);
  remember(context);
}

void Revocations::settle_if_fenced(const Pending& pending) {
  if (!pending.awaited.empty()) return;
  const ContextId context = pending.revocation.head.context;
  for (const MachineId to : pending.followers) host_.send_step(to, {context, Step::kSettled}, {});
  finish(context);
}

void Revocations::machine_changed(MachineId machine) {
  const MachineState state = host_.state(machine);
  if (state == MachineState::kLive) return;
  for (auto next = pending_.begin(); next != pending_.end() && is_final(state);) {
    Pending& pending = next++->second;
    if (pending.awaited.erase(machine) != 0) settle_if_fenced(pending);
  }
  gossip_if([&](const Pending& each) {
    return each.leader == machine || each.awaited.contains(machine);
  });
}

void Revocations::rank_failed(Rank rank) {
  const MachineId home = directory_.machine_of(rank);
  gossip_if([&](const Pending& each) {
    return each.is_window && each.leader == home && each.revocation.names(rank);
  });
}

void Revocations::tick(Time now) {
  gossip_if([&](const Pending& each) { return now >= each.due; });
}

void Revocations::gossip_if(const std::function<bool(const Pending&)>& is_stuck) {
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto& [context, pending] = *next++;
    if (!is_stuck(pending)) continue;
    host_.gossip(family_of(pending), pending.revocation, !pending.callers.empty());
    finish(context);
  }
}

void Revocations::finish(ContextId context) {
  const Pending pending = std::move(pending_.extract(context).mapped());
  if (pending.is_window) host_.tell_members(family_of(pending), pending.revocation);
  for (const Rank caller : pending.callers) host_.answer(caller, pending.revocation.head);
  remember(context);
}

void Revocations::remember(ContextId context) {
  finished_.insert(context);
  finished_in_order_.push_back(context);
  if (finished_in_order_.size() <= kRemembered) return;
  finished_.erase(finished_in_order_.front());
  finished_in_order_.pop_front();
}

}  // namespace tidelock::protocol
