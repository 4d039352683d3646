// What the server does when origins or targets die, stop or fall silent.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

using wire::Ending;

constexpr Time kHeldLong = 30s;
constexpr Time kWorthAProbe = 500ms;

}  // namespace

void Server::withdraw(Rank rank, ContextId window) {
  const auto found = targets_.find({rank, window});
  if (found != targets_.end()) remove_target(found->second, Ending::kLockLost);
}

void Server::owner_ended(Rank rank) {
  for (auto place = targets_.begin(); place != targets_.end();) {
    Target& target = (place++)->second;
    if (target.rank == rank) remove_target(target, Ending::kTargetFailed);
  }
}

void Server::remove_target(Target& target, Ending ending) {
  for (auto place = epochs_.begin(); place != epochs_.end();) {
    Epoch& epoch = (place++)->second;
    if (epoch.target == &target) end(epoch, ending);
  }
  targets_.erase({target.rank, target.window});
}

void Server::origin_changed(Rank origin, wire::Condition condition) {
  if (condition == wire::Condition::kPaused) {
    paused_.insert(origin);
  } else {
    paused_.erase(origin);
  }
  if (condition == wire::Condition::kFailed) {
    ended_.insert(origin);
    fenced_.erase(origin);
    // Its engine has passed on every Confirm, so nothing is in doubt.
    end_epochs([&](Rank each) { return each == origin; }, Cause::kFailed, false);
    return;
  }
  for (const auto& [rank, window] : std::set(contended_)) {
    if (Target* target = find_target(rank, window)) advance(*target);
  }
}

void Server::origins_lost(const std::function<bool(Rank)>& lost, Cause cause) {
  if (cause == Cause::kFailed) {
    std::erase_if(paused_, lost);
    std::erase_if(fenced_, [&](const auto& each) { return lost(each.first); });
  }
  end_epochs(lost, cause, true);
}

// One pass removes holders and waiters alike, and only then is anything granted.
void Server::end_epochs(const std::function<bool(Rank)>& pick, Cause cause, bool in_doubt) {
  std::vector<Epoch*> picked;
  for (auto& [key, epoch] : epochs_) {
    const bool in_queue = epoch.locks() && epoch.state != Epoch::State::kUnlocked;
    if (pick(epoch.origin) && (in_queue || cause == Cause::kFailed)) picked.push_back(&epoch);
  }
  std::ranges::sort(picked, {}, [](Epoch* each) { return Key(each->origin, each->id); });

  std::vector<Target*> targets;
  for (Epoch* epoch : picked) {
    targets.push_back(epoch->target);
    if (!epoch->locks() || epoch->state == Epoch::State::kUnlocked) {
      close(*epoch);
    } else if (epoch->state == Epoch::State::kWaiting) {
      drop_waiter(*epoch, cause, Ending::kLockLost);
    } else {
      if (cause != Cause::kFailed) {
        reply(epoch->target->rank, epoch->origin, wire::Over{epoch->id, Ending::kLockLost});
      }
      reclaim(*epoch, cause, in_doubt);
    }
  }
  for (Target* target : targets) advance(*target);
}

void Server::revoke_done(Rank origin, wire::EpochId id) {
  Epoch* epoch = find_epoch(origin, id);
  if (epoch == nullptr || epoch->state != Epoch::State::kRevoking) return;
  Target& target = *epoch->target;
  reclaim(*epoch, epoch->cause, false);
  advance(target);
}

void Server::reclaim(Epoch& epoch, Cause cause, bool in_doubt) {
  Target& target = *epoch.target;
  Ledger& ledger = target.ledger;
  const Report& report = epoch.direct
                             ? ledger.file_direct(target.bounds.size(), epoch.origin, cause)
                             : ledger.file(epoch.writer, epoch.origin, cause, in_doubt);
  ledger.settle();
  LockEvent event = event_for(epoch, LockEvent::Kind::kReclaimed, cause);
  event.bytes = ledger.summary(report).bytes;
  if (epoch.state == Epoch::State::kUnlocked) event.unlocked = epoch.id;
  host_.lock_event(event);
  if (cause != Cause::kFailed && event.unlocked == 0) fenced_[epoch.origin] = event;
  ++counters_.reclaims;
  close(epoch);
}

void Server::drop_waiter(Epoch& epoch, Cause cause, Ending ending) {
  host_.lock_event(event_for(epoch, LockEvent::Kind::kWaiterDropped, cause));
  end(epoch, ending);
}

// A paused waiter is never granted, and keeps its place only while it holds nobody up.
void Server::drop_paused_waiters(Target& target) {
  LockQueue::List& waiters = target.lock.waiters();
  while (waiters.size() > 1 && paused_.contains(waiters.front().origin)) {
    drop_waiter(waiters.front(), Cause::kPaused, Ending::kLockLost);
  }
}

// Takes the lock from each holder that keeps others waiting for no good reason.
void Server::judge_holders(Target& target) {
  LockQueue::List& waiters = target.lock.waiters();
  for (Epoch& holder : target.lock.holders()) {
    if (waiters.empty() || !target.contended_since) break;
    if (holder.state == Epoch::State::kRevoking) continue;
    const Time unused = now_ - std::max(holder.last_used, *target.contended_since);
    const bool paused = paused_.contains(holder.origin);
    if (!paused && (hold_limit_ == 0s || unused < hold_limit_)) continue;
    holder.cause = paused ? Cause::kPaused : Cause::kHeldTooLong;
    if (holder.direct) {
      while (!waiters.empty()) drop_waiter(waiters.front(), holder.cause, Ending::kUnreachable);
      target.contended_since.reset();
    } else {
      holder.state = Epoch::State::kRevoking;
      reply(target.rank, holder.origin, wire::Revoke{holder.id});
    }
  }
}

void Server::tick() {
  for (const auto& [header, query] : std::exchange(unanswered_, {})) {
    answer({header, wire::bytes_of(query)}, find_epoch(header.source, query.epoch));
  }
  retry();
  for (auto place = contended_.begin(); place != contended_.end();) {
    Target* target = find_target(place->first, place->second);
    if (target == nullptr || !target->contended_since) {
      place = contended_.erase(place);
      continue;
    }
    ++place;
    for (Epoch& holder : target->lock.holders()) {
      if (now_ - holder.last_used >= kWorthAProbe) host_.depend_on(holder.origin);
      if (!holder.named && now_ - std::max(holder.since, *target->contended_since) >= kHeldLong) {
        holder.named = true;
        host_.lock_event(event_for(holder, LockEvent::Kind::kHeldLong, {}));
      }
    }
    judge_holders(*target);
  }
}

void Server::note_refusal(const wire::Header& request) {
  ++counters_.refusals;
  const auto found = fenced_.find(request.source);
  if (found == fenced_.end() || found->second.target != request.destination) return;
  found->second.kind = LockEvent::Kind::kRefused;
  host_.lock_event(found->second);
  fenced_.erase(found);
}

LockEvent Server::event_for(const Epoch& epoch, LockEvent::Kind kind, Cause cause) const {
  return {.kind = kind,
          .cause = cause,
          .window = epoch.target->window,
          .target = epoch.target->rank,
          .origin = epoch.origin,
          .idle = now_ - epoch.last_used,
          .waiters = epoch.target->lock.waiters().size()};
}

}  // namespace tidelock::protocol
