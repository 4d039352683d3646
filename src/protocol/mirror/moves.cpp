// How a window's copies move. Its host asks for each new placement, or else the first holder that
// lives. They act on a late answer, since a mistake costs only a copy.
#include "protocol/mirror/mirrors.hpp"

namespace tidelock::protocol::mirror {

using Fate = Placement::Fate;

void Mirrors::machine_changed(MachineId machine, MachineState state) {
  machines_.set_state(machine, state);
  is_out_ |= state == MachineState::kCutOff || (machine == self_ && is_final(state));
  is_review_due_ = true;
  if (!is_final(state) || is_out_) return;
  for (const Id id : in_use_) {
    Copy* copy = windows_[id].copy.get();
    if (copy != nullptr && copy->sequencer) copy->sequencer->look_for_drop();
  }
}

void Mirrors::health_changed(MachineId machine, const MachineHealth& health) {
  is_review_due_ |= machines_.is_draining(machine) != health.draining;
  machines_.set_health(machine, health);
}

// What counts must not depend on anything that only some machines know.
void Mirrors::placed(const Placement& placement, std::uint32_t view) {
  Window* window = find(placement.name);
  if (window != nullptr && placement.version <= window->placement.version) return;
  if (window != nullptr && window->placement.fate == Fate::kUnreadable &&
      placement.fate == Fate::kRead) {
    // It gives way to a new one, to which any drop that is under way turns.
    window->placement.fate = Fate::kDropped;
    review(*window);
    for (Call& call : calls_) {
      if (call.dropped == window->id) call.dropped.reset();
    }
  }
  if (window == nullptr || window->placement.fate == Fate::kDropped) {
    const auto id = static_cast<Id>(windows_.size());
    const bool may_be_stale = window != nullptr ? window->may_be_stale : has_lost_placements_;
    window = &windows_.emplace_back(Window{.id = id, .may_be_stale = may_be_stale});
    by_name_[placement.name] = id;
    wake(*window);
  }
  const std::vector<MachineId>& old = window->placement.holders;
  const auto is_left_out = [&](MachineId id) {
    return std::ranges::count(placement.holders, id) == 0 &&
           machines_.state(id) != MachineState::kCrashed;
  };
  if (old.empty() || std::ranges::any_of(old, is_left_out)) window->fence = view;
  window->may_be_stale &= placement.fate != Fate::kLost;
  follow(*window, placement);
  review(*window);
  serve_calls();
}

// A view can be lost with all who knew it, and a placement that only replaces the dead may be. Any
// other must be known wherever this machine's crash is, before a call that rests on it returns.
// Returns whether that is so yet.
bool Mirrors::await_fence(const Window& window) {
  if (window.fence > fence_wanted_) host_.fence(fence_wanted_ = window.fence);
  if (window.fence > fence_) unfenced_.insert(window.id);
  return window.fence <= fence_;
}

void Mirrors::fenced(std::uint32_t view) {
  fence_ = view;
  for (const Id id : std::exchange(unfenced_, {})) review(windows_[id]);
  serve_calls();
}

void Mirrors::placements_lost() {
  has_lost_placements_ = true;
  for (Window& window : windows_) {
    window.may_be_stale = window.placement.fate != Fate::kLost;
    review(window);
  }
}

void Mirrors::follow(Window& window, const Placement& next) {
  const bool was_holder = window.is_held_by(self_);
  const Placement old = std::exchange(window.placement, next);
  if (!window.is_held()) return end(window);
  const bool is_new_reign = old.holders.empty() || old.holders.front() != next.holders.front();
  if (is_new_reign) window.reign = next.version;
  if (is_new_reign && was_holder && old.holders.front() == self_) window.deposed_at = around_.now;
  if (window.sender) window.sender->follow(next.holders.front(), window.reign);
  mark(window);
  if (next.holders.front() == self_) announce(window);

  const auto is_lost = [&](MachineId id) {
    return !machines_.is_prompt(id) && machines_.state(id) != MachineState::kRetired;
  };
  if (std::ranges::any_of(old.holders, is_lost) && !std::exchange(window.is_at_risk, true) &&
      next.holders.front() == self_) {
    announce(window, 1);
  }
  if (next.holders.front() != self_ && next.holders.size() == Choice::kCopies &&
      std::ranges::none_of(next.holders, is_lost)) {
    window.is_at_risk = false;
  }

  if (!window.is_held_by(self_) && (was_holder || is_new_reign)) return drop_copy(window);
  if (old.holders.empty()) make_copy(window);
  if (!window.copy) return;
  Copy& copy = *window.copy;
  if (is_new_reign) copy.sequencer.reset();
  copy.replica.follow(next, window.reign);
  if (is_new_reign && copy.replica.is_host()) {
    copy.sequencer.emplace(around_, copy.replica, copy.state, window.id, window.reign, next);
    if (!old.holders.empty()) copy.sequencer->look_for_drop();
  }
}

void Mirrors::end(Window& window) {
  if (const std::unique_ptr<Sender> sender = std::move(window.sender)) {
    for (const Rank user : sender->users) {
      wire::put(host_.deliver(wire::header_for<wire::RankLost>(user, user)),
                wire::RankLost{sender->target()});
    }
  }
  drop_copy(window);
  if (window.placement.fate != Fate::kDropped && machines_.is_lowest_live(self_))
    announce(window, 0);
}

// Either as every first holder does, or for a snapshot to replace.
void Mirrors::make_copy(Window& window) {
  const WindowState::Storage storage{host_.has_folder(), window.placement.fate == Fate::kRead};
  window.copy = std::make_unique<Copy>(static_cast<Post&>(*this), snapshots_, window.id, self_,
                                       directory_.start().hold_limit, storage);
  window.copy->replica.follow(window.placement, window.reign);
  in_use_.insert(window.id);
}

void Mirrors::drop_copy(Window& window) {
  window.copy.reset();
  wake(window);
  if (!window.sender) in_use_.erase(window.id);
  note_standing(window);
}

void Mirrors::announce(const Window& window, std::optional<int> copies) {
  host_.checkpoint_event({.name = window.placement.name,
                          .step = static_cast<std::int64_t>(window.placement.version),
                          .copies = copies.value_or(0),
                          .holders = window.placement.holders,
                          .is_placement = !copies});
}

void Mirrors::review(Window& window) {
  have_wishes_changed_ |= wishes_.erase(window.id) > 0;
  note_standing(window);
  if (is_out_) return;
  const Placement& now = window.placement;
  const Sequencer* sequencer =
      window.copy && window.copy->sequencer ? &*window.copy->sequencer : nullptr;
  window.is_dropped_on_disk |= sequencer != nullptr && sequencer->is_dropped();
  const std::optional<Choice::Machines> next =
      window.is_held() ? next_holders(window) : std::nullopt;
  if (window.is_dropped_on_disk && now.fate != Fate::kDropped) {
    wishes_[window.id] = {now.name, now.version + 1, Fate::kDropped};
  } else if (next) {
    const bool is_unreadable = sequencer != nullptr && sequencer->is_unreadable();
    const Fate fate = !next->empty()  ? Fate::kHeld
                      : is_unreadable ? Fate::kUnreadable
                                      : Fate::kLost;
    wishes_[window.id] = {now.name, now.version + 1, fate, now.use, *next};
  }
  have_wishes_changed_ |= wishes_.contains(window.id);
}

// Those that this machine wishes for, if the window needs a new placement.
std::optional<Choice::Machines> Mirrors::next_holders(Window& window) {
  const Placement& now = window.placement;
  const auto is_gone = [&](MachineId id) { return is_final(machines_.state(id)); };
  std::optional<Choice::Machines> next;
  if (window.may_be_stale) {
    next.emplace();
    if (window.copy) window.copy->replica.allow_commits(false);
  } else if (now.holders.front() == self_) {
    next = review_as_host(window);
  } else if (window.is_held_by(self_)) {
    Choice::Machines live = now.holders;
    std::erase_if(live, [&](MachineId id) { return id != self_ && !machines_.is_prompt(id); });
    // Two that cannot reach each other would take turns, and neither have time to make a copy.
    const bool defers = window.deposed_at && !is_gone(now.holders.front());
    if (live.front() == self_ && !defers) next = machines_.next_holders(now, live);
  } else if (are_holders_gone(window) && (window.sender || machines_.is_lowest_live(self_))) {
    next.emplace();  // unless a placement that has yet to come here says otherwise
  }
  return next;
}

std::optional<Choice::Machines> Mirrors::review_as_host(Window& window) {
  const Placement& now = window.placement;
  Replica& replica = window.copy->replica;
  if (window.copy->sequencer->is_unreadable()) return Choice::Machines();
  window.copy->sequencer->follow_machines();
  replica.allow_commits(await_fence(window) && machines_.are_enough(now.holders));
  mark(window);

  Choice::Machines present = now.holders;
  std::ranges::copy(replica.recruits(), std::back_inserter(present));
  const Choice::Machines best = machines_.best(now.name, present);
  replica.recruit(best);
  Choice::Machines ready = now.holders;
  std::ranges::copy_if(replica.recruits(), std::back_inserter(ready),
                       [&](MachineId id) { return replica.has_caught_up(id); });
  std::erase_if(ready, [&](MachineId id) { return id != self_ && !machines_.is_prompt(id); });

  const Choice::Machines next = machines_.next_holders(now, ready);
  for (const MachineId machine : next) {
    if (!window.is_held_by(machine)) replica.name(machine);
  }
  const bool is_same = next.front() == self_ && std::ranges::is_permutation(next, now.holders);
  if (!is_same || replica.has_named_any()) return next;
  if (next.size() >= 2 && std::ranges::is_permutation(next, best) &&
      std::exchange(window.is_at_risk, false)) {
    announce(window, 2);
  }
  return std::nullopt;
}

bool Mirrors::is_drained() const {
  return std::ranges::all_of(in_use_, [this](Id id) {
    const Window& window = windows_[id];
    if (!window.is_held_by(self_)) return true;
    const Placement& now = window.placement;
    return now.holders.front() != self_ &&
           std::ranges::is_permutation(machines_.best(now.name, now.holders), now.holders);
  });
}

}  // namespace tidelock::protocol::mirror
