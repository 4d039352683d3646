// What the server does when origins or targets die, stop or fall silent.
#include <limits>

#include "protocol/rma/server.hpp"
#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

using wire::Ending;

constexpr Effort kPerHolderSeen = 20;
constexpr Effort kPerEpochEnded = 200;
constexpr Effort kPerEvent = 10'000;  // the host writes it out

}  // namespace

void Server::withdraw(Rank rank, ContextId window) {
  intents_.withdraw(window);
  const auto found = targets_.find({rank, window});
  if (found == targets_.end()) return;
  evict(found->second, Ending::kLockLost);
  if (!found->second.lost) found->second.memory->look_for_aliases();
  remove_footprint(found->second);
  targets_.erase(found);
}

bool Server::revoke_window(Rank rank, ContextId window) {
  Target* target = find_target(rank, window);
  if (target == nullptr) return false;
  target->revoked = true;
  shut_gate(*target);
  evict(*target, std::nullopt);
  return true;
}

// Not in slices, because the owner may reuse the memory next.
void Server::evict(Target& target, std::optional<Ending> ending) {
  Effort unlimited = std::numeric_limits<Effort>::max();
  remove_gate(target);
  drop_digests(target, target.ledger.newest());
  end_all(target, ending, unlimited);
}

void Server::owner_ended(Rank rank) {
  intents_.rank_changed(rank, wire::Condition::kFailed);
  ended_owners_.insert(rank);
  has_owner_ended_ = true;
  for (auto& [key, target] : targets_) {
    if (target.rank == rank) lose(target);
  }
  spend_allowance();
}

void Server::free_tables() {
  recent_ = nullptr;
  paused_ = 0;
  const auto free = [](auto&... tables) { (std::decay_t<decltype(tables)>().swap(tables), ...); };
  free(spare_, epochs_, origins_, targets_, footprints_, before_);
}

void Server::lose(Target& target) {
  target.lost = true;
  ended_owners_.insert(target.rank);
  remove_gate(target);
  schedule(target);
}

// Returns whether it got through all the target's epochs. With no ending, their origins are not
// told.
bool Server::end_all(Target& target, std::optional<Ending> ending, Effort& allowance) {
  for (LockQueue::List* epochs :
       {&target.lock.waiters(), &target.lock.holders(), &target.lockless}) {
    for (; !epochs->empty(); allowance -= kPerEpochEnded) {
      if (allowance <= 0) return false;
      ending ? end(epochs->front(), *ending) : close(epochs->front());
    }
  }
  for (const Answer& answer : std::exchange(target.answers, {})) {
    if (ending) reply(target.rank, answer.origin, wire::Geometry{answer.query.query, -1});
  }
  return true;
}

void Server::origin_changed(Rank rank, wire::Condition condition) {
  intents_.rank_changed(rank, condition);
  const auto [place, is_stranger] = origins_.try_emplace(rank);
  Origin& origin = place->second;
  paused_ -= origin.paused ? 1 : 0;
  origin.stopped = condition == wire::Condition::kStopped;
  origin.paused = condition == wire::Condition::kPaused;
  paused_ += origin.paused ? 1 : 0;
  if (condition == wire::Condition::kFailed) {
    origin.ended = true;
    take_gates_of_dead(rank);
    if (is_stranger && origin.epochs.empty()) {  // and no more records of its will come
      origins_.erase(rank);
      return spend_allowance();
    }
    // Its engine has passed on every Confirm, so nothing is in doubt.
    doom_epochs(origin, Cause::kFailed, false);
  }
  for (Epoch& epoch : origin.epochs) {
    if (!epoch.target->contended_since) continue;
    epoch.target->review_due = true;
    schedule(*epoch.target);
  }
  spend_allowance();
}

void Server::fence_off_origin(Rank rank) {
  const auto found = origins_.find(rank);
  if (found != origins_.end()) fence_off_epochs(found->second);
  spend_allowance();
}

void Server::fence_off_origins(const std::function<bool(Rank)>& failed) {
  for (const Rank rank : origins_among(failed)) fence_off_epochs(origins_[rank]);
  spend_allowance();
}

void Server::fence_off_epochs(Origin& origin) {
  for (auto place = origin.epochs.begin(); place != origin.epochs.end();) {
    Epoch& epoch = *place++;
    if (epoch.seated()) continue;  // the gate's next visitor finds its last write complete
    if (!epoch.in_queue() || epoch.state == Epoch::State::kWaiting) {
      doom(epoch, Cause::kFailed, false);
    } else if (!std::exchange(epoch.dying, true)) {
      ++epoch.target->dying;
      if (std::exchange(epoch.state, Epoch::State::kRevoking) != Epoch::State::kRevoking) {
        epoch.cause = Cause::kFailed;
      }
    }
  }
}

void Server::origin_lost(Rank rank, Cause cause) {
  if (cause == Cause::kFailed) take_gates_of_dead(rank);
  const auto found = origins_.find(rank);
  if (found != origins_.end()) doom_epochs(found->second, cause, true);
  spend_allowance();
}

// Holders and waiters alike are fenced first, and only then is anything granted.
void Server::origins_lost(const std::function<bool(Rank)>& lost, Cause cause) {
  for (const Rank rank : origins_among(lost)) doom_epochs(origins_[rank], cause, true);
  spend_allowance();
}

std::vector<Rank> Server::origins_among(const std::function<bool(Rank)>& picks) const {
  std::vector<Rank> ranks;
  for (const auto& [rank, origin] : origins_) {
    if (picks(rank)) ranks.push_back(rank);
  }
  std::ranges::sort(ranks);
  return ranks;
}

void Server::doom_epochs(Origin& origin, Cause cause, bool in_doubt) {
  if (cause == Cause::kFailed) {
    paused_ -= std::exchange(origin.paused, false) ? 1 : 0;
    origin.fenced.reset();
    origin.failed = true;
  }
  for (auto place = origin.epochs.begin(); place != origin.epochs.end();) {
    Epoch& epoch = *place++;
    if (epoch.in_queue() || cause == Cause::kFailed) doom(epoch, cause, in_doubt);
  }
}

void Server::doom(Epoch& epoch, Cause cause, bool in_doubt) {
  epoch.doomed = true;
  epoch.cause = cause;
  epoch.in_doubt = in_doubt;
  epoch.of_origin.unlink();
  epoch.target->doomed.push_back(epoch);
  schedule(*epoch.target);
}

void Server::carry_out_doom(Epoch& epoch) {
  allowance_ -= kPerEpochEnded;
  unseat(epoch);
  if (!epoch.in_queue()) return close(epoch);
  if (epoch.state == Epoch::State::kWaiting) {
    return drop_waiter(epoch, epoch.cause, Ending::kLockLost);
  }
  if (epoch.cause != Cause::kFailed) {
    reply(epoch.target->rank, epoch.origin, wire::Over{epoch.id, Ending::kLockLost});
  }
  reclaim(epoch, epoch.cause, epoch.in_doubt);
}

void Server::revoke_done(Rank origin, wire::EpochId id) {
  Epoch* epoch = find_epoch(origin, id);
  if (epoch == nullptr || epoch->state != Epoch::State::kRevoking) return;
  Target& target = *epoch->target;
  shut_gate(target);
  reclaim(*epoch, epoch->cause, false);
  advance(target);
}

void Server::reclaim(Epoch& epoch, Cause cause, bool in_doubt) {
  invariant(epoch.locks() && epoch.state != Epoch::State::kWaiting, "a report is of a holder");
  invariant(!epoch.seated() && epoch.target->is_shut(), "a report is of one who can write no more");
  Target& target = *epoch.target;
  Ledger& ledger = target.ledger;
  for_each_overlapping(target, [&](Target& other) { shut_gate(other); });  // for new terms
  follow_detached(target);
  const Report& report = epoch.direct
                             ? ledger.file_direct(target.bounds.size(), epoch.origin, cause)
                             : ledger.file(epoch.writer, epoch.origin, cause, in_doubt, allowance_);
  // After a Revoke, a flush may fail although its Confirm has left.
  if (in_doubt && epoch.exclusive() && epoch.state == Epoch::State::kHeld)
    target.unheard.push_back({epoch.origin, epoch.id, report.id});
  LockEvent event = event_for(epoch, LockEvent::Kind::kReclaimed, cause);
  event.bytes = report.summary.bytes;
  if (epoch.state == Epoch::State::kUnlocked) event.unlocked = epoch.id;
  if (epoch.in_queue() && epoch.far && !epoch.exclusive()) event.far_shared = epoch.id;
  announce(event);
  if (cause != Cause::kFailed && event.unlocked == 0) {
    epoch.from->fenced = std::make_unique<LockEvent>(event);
  }
  ++counters_.reclaims;
  host_.note_loser(epoch.origin);
  if (epoch.in_queue()) note_hold_up(target, cause);
  if (!epoch.direct && report.first != 0) {
    target.memory->follow_reports(ledger.unsaved());
    target.digests.add(ledger);
    take_digests(target);
  }
  close(epoch);
}

void Server::retire(Target& target, wire::ReportId through) {
  drop_digests(target, through);
  target.ledger.retire(through);
  if (target.ledger.reports().empty()) target.memory->follow_reports({});
  target.repair_wait.told.clear();
  target.repair_wait.refusals = 0;
  std::erase_if(target.unheard, [&](const auto& each) { return each.report <= through; });
}

// MPIX_Win_repaired has succeeded behind a cut, which has now healed.
void Server::hear_late_repair(const wire::Record& request) {
  const auto confirm = request.as<wire::Confirm>().value_or(wire::Confirm{});
  if (confirm.repaired == 0) return;
  const auto is_sender = [&](const Target::Unheard& each) {
    return each.origin == request.header.source && each.epoch == confirm.epoch &&
           confirm.repaired < each.report;
  };
  for (auto& [key, target] : targets_) {
    if (target.lost || std::ranges::none_of(target.unheard, is_sender)) continue;
    shut_gate(target);
    retire(target, confirm.repaired);
  }
}

void Server::hear_of_restore(Target& target) {
  retire(target, target.ledger.newest());
  // An epoch whose unlock went unanswered would otherwise leave its report once contact returns.
  for (auto place = target.lockless.begin(); place != target.lockless.end();) {
    Epoch& epoch = *place++;
    if (epoch.state == Epoch::State::kUnlocked) close(epoch);
  }
  record_restore(target);
}

void Server::drop_waiter(Epoch& epoch, Cause cause, Ending ending) {
  announce(event_for(epoch, LockEvent::Kind::kWaiterDropped, cause));
  note_hold_up(*epoch.target, cause);
  end(epoch, ending);
}

// A paused waiter is never granted, and keeps its place only while it holds nobody up.
void Server::drop_paused_waiters(Target& target) {
  LockQueue::List& waiters = target.lock.waiters();
  while (target.lock.waiting() > 1 && waiters.front().from->paused) {
    drop_waiter(waiters.front(), Cause::kPaused, Ending::kLockLost);
  }
}

void Server::review_holders(Target& target) {
  if (!target.contended_since) return;
  watch(target);
  // A holder whose count needs more time is not idle. One that waits for a disk or a link is.
  for (const Answer& answer : target.answers) {
    Epoch* asker = target.busy.is_linked() ? epoch_of(target, answer) : nullptr;
    if (asker != nullptr) asker->last_served = now_;
  }
  for (Epoch& holder : target.lock.holders()) {
    allowance_ -= kPerHolderSeen;
    if (now_ - holder.last_used >= timing::kProbeEvery) host_.depend_on(holder.origin);
    if (!holder.named &&
        now_ - std::max(holder.since, *target.contended_since) >= timing::kHeldLong) {
      holder.named = true;
      announce(event_for(holder, LockEvent::Kind::kHeldLong, {}));
    }
  }
  judge_holders(target);
}

// Takes the lock from each holder that keeps others waiting for no good reason.
void Server::judge_holders(Target& target) {
  look_at_seats(target);
  LockQueue::List& waiters = target.lock.waiters();
  for (auto place = target.lock.holders().begin(); place != target.lock.holders().end();) {
    Epoch& holder = *place++;
    if (waiters.empty() || !target.contended_since) break;
    if (holder.state == Epoch::State::kRevoking) continue;
    const Time unused =
        now_ - std::max({holder.last_used, holder.last_served, *target.contended_since});
    const bool paused = holder.from->paused;
    if (!paused && (hold_limit_ == 0s || unused < hold_limit_)) continue;
    holder.cause = paused ? Cause::kPaused : Cause::kHeldTooLong;
    if (holder.direct) {
      for (auto next = waiters.begin(); next != waiters.end();) {
        Epoch& waiter = *next++;
        if (!holder.exclusive() && !waiter.exclusive()) continue;  // it can join
        drop_waiter(waiter, holder.cause, Ending::kUnreachable);
      }
      waiters.empty() ? target.contended_since.reset() : schedule(target);
      continue;
    }
    unseat(holder);
    if (holder.state == Epoch::State::kUnlocked) continue;
    holder.state = Epoch::State::kRevoking;
    reply(target.rank, holder.origin, wire::Revoke{holder.id});
  }
}

void Server::note_refusal(const wire::Header& request) {
  ++counters_.refusals;
  const auto found = origins_.find(request.source);
  if (found == origins_.end()) return;
  std::unique_ptr<LockEvent>& fenced = found->second.fenced;
  if (!fenced || fenced->target != request.destination) return;
  fenced->kind = LockEvent::Kind::kRefused;
  announce(*std::exchange(fenced, nullptr));
}

void Server::announce(const LockEvent& event) {
  allowance_ -= kPerEvent;
  host_.lock_event(event);
}

LockEvent Server::event_for(const Epoch& epoch, LockEvent::Kind kind, Cause cause) const {
  return {.kind = kind,
          .cause = cause,
          .window = epoch.target->window,
          .target = epoch.target->rank,
          .origin = epoch.origin,
          .idle = now_ - epoch.last_used,
          .waiters = epoch.target->lock.waiting()};
}

}  // namespace tidelock::protocol
