#include "protocol/rma/server.hpp"

#include "protocol/rma/row.hpp"

namespace tidelock::protocol {
namespace {

using wire::Ending;
using wire::Kind;
using wire::Purpose;

constexpr std::size_t kSpareEpochs = 64;
constexpr std::size_t kSpareParking = 1024;  // bytes, for each of those

// Of the operation that was decoded last.
Effort effort_of(const Operation& operation, Memory& memory) {
  const bool mapped = memory.base() != nullptr;
  Effort effort = (mapped ? 30 : 1500) + static_cast<Effort>(operation.bytes()) / 4;
  for (const Run& run : operation.runs()) effort += run.count * (mapped ? 5 : 200);
  return effort;
}

}  // namespace

Server::Server(Host& host, const Time& now, Time hold_limit)
    : host_(host), now_(now), hold_limit_(hold_limit) {}

bool Server::expose(Rank rank, const wire::Expose& window, std::unique_ptr<Memory> memory) {
  const auto [place, added] = targets_.try_emplace({rank, window.window});
  if (!added) return false;
  Target& target = place->second;
  target.rank = rank;
  target.window = window.window;
  target.unit = window.unit;
  target.bounds = Bounds(window.size);
  target.memory = std::move(memory);
  add_footprint(target, window);
  return true;
}

// The survey is made now, or a single later step could have any number of regions to look at.
void Server::read_regions(Rank rank, ContextId window) {
  if (Target* target = find_target(rank, window)) {
    target->memory->has_attached({});
    target->memory->look_for_aliases();
    follow_detached(*target);
  }
}

std::pair<std::shared_ptr<Memory>, std::int64_t> Server::share_memory(Rank rank, ContextId window) {
  Target* target = find_target(rank, window);
  if (target == nullptr) return {};
  compare_around(*target);
  target->memory->base();  // for the thread that will share it
  return {target->memory, target->bounds.size()};
}

Target* Server::find_target(Rank rank, ContextId window) {
  const auto found = targets_.find({rank, window});
  return found == targets_.end() || found->second.lost ? nullptr : &found->second;
}

// An answer would tell the origin of a failure or a revocation before its engine is ready to.
bool Server::is_mute(Rank rank, const Target* target) const {
  return target == nullptr ? ended_owners_.contains(rank) : target->revoked;
}

// One that is doomed, or whose target is lost, ends as soon as anybody asks for it.
Epoch* Server::find_epoch(Rank origin, wire::EpochId id) {
  if (recent_ == nullptr || recent_->id != id || recent_->origin != origin) {
    const auto found = epochs_.find({origin, id});
    if (found == epochs_.end()) return nullptr;
    recent_ = &found->second;
  }
  if (recent_->target->lost) [[unlikely]] {
    close(*recent_);
  } else if (recent_->doomed) [[unlikely]] {
    Epoch& doomed = *recent_;
    shut_gate(*doomed.target);
    carry_out_doom(doomed);
  }
  return recent_;
}

// Null if there is such an epoch already.
Epoch* Server::add_epoch(Target& target, Rank origin, const wire::Lock& lock) {
  Epoch* added = nullptr;
  if (spare_.empty()) {
    const auto [place, is_new] = epochs_.try_emplace({origin, lock.epoch});
    if (is_new) added = &place->second;
  } else {
    spare_.back().key() = {origin, lock.epoch};
    const auto result = epochs_.insert(std::move(spare_.back()));
    spare_.pop_back();
    if (result.inserted) added = &result.position->second;
  }
  if (added == nullptr) return nullptr;
  Epoch& epoch = *added;
  epoch.target = &target;
  epoch.from = &origins_[origin];
  epoch.from->epochs.push_back(epoch);
  epoch.origin = origin;
  epoch.id = lock.epoch;
  epoch.mode = lock.mode;
  epoch.direct = lock.direct != 0;
  epoch.wants_seat = lock.seating == wire::Seating::kWanted;
  epoch.seen = lock.seen;
  epoch.since = epoch.last_used = now_;
  ++counters_.epochs;
  return added;
}

void Server::handle(const wire::Record& request, Arrival arrival, Following& following) {
  if (request.header.kind == Kind::kLock) return open(request, arrival);
  if (request.header.kind == Kind::kIntent) return intents_.handle(request);
  const auto id = request.as<wire::EpochId>();
  if (!id) return;
  Epoch* epoch = find_epoch(request.header.source, *id);
  if (epoch == nullptr) {
    // The origin has been told that the epoch is over, or has given it up.
    if (request.header.kind == Kind::kQuery) return answer(request);
    if (request.header.kind == Kind::kConfirm) hear_late_repair(request);
    return note_refusal(request.header);
  }
  if (std::exchange(epoch->delivery, arrival.delivery) != arrival.delivery) {
    if (epoch->applied) epoch->arrived_whole = false;
    epoch->delivered_by = host_.lease_time();
  }
  if (!epoch->as_held.is_linked()) epoch->held_since = Time::max();
  if (epoch->remote) {
    if (request.header.kind == Kind::kOperation) epoch->acted_by = epoch->delivered_by;
  } else if (request.header.kind == Kind::kSync || epoch->target->is_aliased) {
    epoch->acted_by = host_.lease_time();  // not all of a local rank's accesses are records
  }
  Target& target = *epoch->target;
  shut_gate(target);
  if (epoch->state == Epoch::State::kWaiting) return park(*epoch, request);
  if (epoch->seated()) follow(*epoch, target.gate->look(epoch->seat));
  if (!step(*epoch, request, following)) advance(target);
}

void Server::open(const wire::Record& request, Arrival arrival) {
  const auto lock = request.as<wire::Lock>();
  const Rank origin = request.header.source;
  if (!lock || lock->mode > wire::Mode::kActive) return;
  if (lock->link_generation != arrival.link_generation && lock->mode != wire::Mode::kActive)
    return;  // given up already
  if (origins_[origin].ended) return;
  Target* target = find_target(request.header.destination, lock->window);
  if (is_mute(request.header.destination, target)) return;
  if (target == nullptr) {
    reply(request.header.destination, origin, wire::Over{lock->epoch, Ending::kWindowFreed});
    return;
  }
  shut_gate(*target);
  if (lock->seating == wire::Seating::kTaken) return;  // found there, unless it has been reclaimed
  recent_ = add_epoch(*target, origin, *lock);
  if (recent_ == nullptr) return;
  Epoch& epoch = *recent_;
  epoch.remote = lock->far != 0;
  epoch.far = epoch.remote && epoch.locks();
  epoch.source = arrival.source;
  epoch.delivery = arrival.delivery;
  epoch.arrived_by = epoch.delivered_by = host_.lease_time();
  if (lock->waives_question != 0) epoch.asked = true, epoch.wanted_at = Time::max();
  target->arrived.note(epoch.source, epoch.arrived_by);
  if (!epoch.locks()) {
    target->granted.note(epoch.source, epoch.arrived_by);
    epoch.state = Epoch::State::kHeld;
    return target->lockless.push_back(epoch);
  }
  target->lock.enqueue(epoch);
  if (!target->repair_wait.told.empty()) [[unlikely]] {
    put_first_if_told(epoch);
  }
  advance(*target);
}

void Server::park(Epoch& epoch, const wire::Record& request) {
  Target& target = *epoch.target;
  const auto sync = request.header.kind == Kind::kSync ? request.as<wire::Sync>() : std::nullopt;
  const bool gives_up =
      sync &&
      (sync->purpose == Purpose::kRelease || sync->purpose == Purpose::kLeaveWithoutUnlock ||
       sync->purpose == Purpose::kLastProgress || sync->purpose == Purpose::kStopWaiting);
  if (gives_up || epoch.parked.size() > 2 * wire::kEagerCredit) {
    end(epoch, Ending::kLockLost);
    return advance(target);
  }
  if (request.header.kind == Kind::kQuery) {
    const auto query = request.as<wire::Query>();
    if (query && query->topic == wire::Topic::kReports) {
      epoch.queued_comparison = target.digests.next_comparison();
    }
  }
  epoch.park(request);
  ask_early(epoch, request);
}

void Server::advance(Target& target) {
  grant_waiters(target);
  target.tell_owner();
}

// Grants for as long as it can. An epoch that has arrived whole comes and goes within the loop.
void Server::grant_waiters(Target& target) {
  const auto ready = [&](Epoch& epoch) {
    if (epoch.from->paused || (epoch.direct && awaits_digests(target))) return false;
    const Epoch* asked = first_asked_for_overlap(target);
    if ((asked == nullptr || epoch.arrived_by < asked->held_since) && host_.leased(epoch.origin) &&
        (!epoch.exclusive() || is_still_wanted(epoch, epoch.waits_to_write)) && has_turn(target)) {
      return true;
    }
    defer(target);
    return false;
  };
  while (target.lock.waiting() > 0) {
    if (target.lost || !target.doomed.empty()) return;  // it is scheduled
    if (paused_ > 0) drop_paused_waiters(target);
    if (target.hold_up.has_delayed(target.lock.waiters().front())) [[unlikely]] {
      pass_silent_waiters(target);
      if (may_be_silent(target.lock.waiters().front())) {
        defer(target);
        break;
      }
    }
    Epoch* next = target.lock.next();
    if (next == nullptr) break;
    if (target.repair_wait.is_on()) [[unlikely]] {
      if (awaits_repair(*next)) break;
      if (next->arrived_by < target.repair_wait.overtaken_at) ask_overtaken(target);
    }
    if (!ready(*next) || target.dying > 0 || keeps_locks_out(target)) break;
    if (allowance_ <= 0 && !next->parked.empty()) return schedule(target);
    grant(*next);
  }
  if (target.lock.waiting() == 0) {
    if (std::exchange(target.contended_since, std::nullopt)) target.repair_wait.told.clear();
  } else if (!target.contended_since) {
    target.contended_since = now_;
    watch(target);
    if (paused_ > 0 && target.doomed.empty()) judge_holders(target);
  }
}

void Server::grant(Epoch& epoch) {
  Target& target = *epoch.target;
  invariant(target.is_shut() && !epoch.doomed, "a grant finds the gate shut and its origin there");
  target.lock.grant(epoch);
  target.granted.note(epoch.source, epoch.arrived_by);
  target.locked.note(epoch.source, epoch.arrived_by);
  tell_aliases(epoch, epoch.arrived_by);
  target.ledger.open();
  target.seats_wanted |= epoch.wants_seat;
  epoch.since = epoch.last_used = now_;
  if (target.ledger.newest() > epoch.seen) epoch.unseen = target.ledger.newest();
  if (!epoch.parked.empty()) replay(epoch);
}

void Server::replay(Epoch& epoch) {
  Target& target = *epoch.target;
  Buffer parked = std::move(epoch.parked);
  Bytes rest = parked.view();
  bool open = true;
  while (const auto request = wire::take_record(rest)) {
    if (!open) {
      if (request.header.kind == Kind::kQuery) answer(request);
      continue;
    }
    const std::uint64_t bytes_before = counters_.bytes;
    Following following{rest};
    open = step(epoch, request, following);
    for (std::size_t i = 0; i < following.taken; ++i) wire::take_record(rest);
    const Operation& last = following.taken > 0 ? Row::scratch().whole() : Operation::scratch();
    allowance_ -= counters_.bytes == bytes_before ? 50 : effort_of(last, *target.memory);
  }
  // The epoch has probably come and gone, and the next to use its place will be parked too.
  if (!spare_.empty() && parked.capacity() <= kSpareParking) {
    parked.clear();
    spare_.back().mapped().parked = std::move(parked);
  }
}

// Acts on one record of an epoch that has been granted. Returns false once the lock may pass on.
bool Server::step(Epoch& epoch, const wire::Record& request, Following& following) {
  // A use that comes too late to keep the lock must not hide how long it lay unused.
  if (epoch.state != Epoch::State::kRevoking) epoch.last_used = now_;
  if (hold_back(epoch, request)) return true;
  const bool held = epoch.state == Epoch::State::kHeld;
  switch (request.header.kind) {
    case Kind::kOperation:
      if (!held) return true;
      return epoch.unseen != 0 ? refuse(epoch) : operate(epoch, request.body, following);
    case Kind::kSync: {
      const auto sync = request.as<wire::Sync>();
      return !sync || synchronize(epoch, *sync);
    }
    case Kind::kConfirm:
      if (const auto confirm = request.as<wire::Confirm>(); confirm && epoch.locks()) {
        epoch.target->ledger.confirm(epoch.writer, confirm->ticket);
        if (confirm->repaired != 0 && epoch.exclusive()) retire(*epoch.target, confirm->repaired);
        if (epoch.target->ledger.has_litter()) schedule(*epoch.target);
      }
      return true;
    case Kind::kRestored:
      if (held && epoch.exclusive()) hear_of_restore(*epoch.target);
      return true;
    case Kind::kQuery:
      answer(request);
      return true;
    default:
      return true;
  }
}

bool Server::synchronize(Epoch& epoch, const wire::Sync& sync) {
  if (epoch.state == Epoch::State::kRevoking || sync.purpose == Purpose::kStopWaiting) return true;
  if (sync.purpose == Purpose::kRelease) {
    close(epoch);
    return false;
  }
  if (sync.purpose == Purpose::kLeaveWithoutUnlock) {
    if (!epoch.doomed) doom(epoch, Cause::kFailed, false);
    return true;
  }
  if (sync.purpose == Purpose::kAbandon && epoch.state == Epoch::State::kUnlocked) {
    reclaim(epoch, Cause::kUnreachable, true);
    return false;
  }
  if (epoch.state != Epoch::State::kHeld) return true;
  if (epoch.unseen != 0 && sync.purpose != Purpose::kProgress) return refuse(epoch);

  // An epoch that had arrived whole before any of it was applied needs no report.
  const bool kept = sync.purpose == Purpose::kUnlock && epoch.far && !epoch.arrived_whole;
  const std::uint64_t rejected = std::exchange(epoch.rejected, 0);
  epoch.ever_rejected += static_cast<std::uint32_t>(rejected);
  // A call that fails for a rejection leaves nothing in doubt.
  const bool may_succeed = sync.excused == epoch.ever_rejected;
  wire::Ack ack{epoch.id, sync.ticket, rejected, kept, epoch.arrived_by, kLongAgo};
  if (epoch.mode == wire::Mode::kShared && !std::exchange(epoch.answered, true)) {
    ack.exclusive_until = exclusive_until(*epoch.target);
  }
  if (epoch.exclusive()) epoch.target->exclusive_until = host_.lease_time();
  const wire::Header header = wire::header_for<wire::Ack>(epoch.target->rank, epoch.origin);
  const bool may_wait = sync.is_unhurried != 0 && !kept && rejected == 0;
  wire::put(may_wait ? host_.send_unhurried(header) : host_.send(header), ack);
  if (kept) {
    unlock(epoch);
    if (may_succeed) epoch.writer.acknowledge(sync.ticket);
    return false;
  }
  if (sync.purpose == Purpose::kUnlock) {
    close(epoch);
    return false;
  }
  if (sync.purpose == Purpose::kFlush && may_succeed) epoch.writer.acknowledge(sync.ticket);
  epoch.target->tell_owner();
  return true;
}

Time Server::exclusive_until(const Target& target) {
  intent::LocalWriters* writers = target.gate ? host_.local_writers() : nullptr;
  return std::max(target.exclusive_until,
                  writers != nullptr ? writers->until(target.window) : kLongAgo);
}

// Tells the origin of a report instead of letting it act. Returns whether the epoch still exists.
bool Server::refuse(Epoch& epoch) {
  reply(epoch.target->rank, epoch.origin,
        wire::Over{epoch.id, Ending::kUnseenReport, epoch.unseen});
  await_repair_by(epoch);
  if (epoch.direct) {
    epoch.state = Epoch::State::kRefused;
    return true;
  }
  close(epoch);
  return false;
}

void Server::leave_queue(Epoch& epoch) {
  Target& target = *epoch.target;
  target.lock.remove(epoch);
  if (epoch.state != Epoch::State::kWaiting) target.released.note(epoch.source, epoch.acted_by);
  if (epoch.state != Epoch::State::kWaiting) tell_aliases(epoch, epoch.acted_by);
  if (target.lock.holding() == 0) target.shared_writes.move_to(target.released);
  if (epoch.direct) target.comparison_after_stores = target.digests.next_comparison();
}

// The lock passes on, and the epoch waits for its release.
void Server::unlock(Epoch& epoch) {
  leave_queue(epoch);
  epoch.state = Epoch::State::kUnlocked;
  epoch.target->lockless.push_back(epoch);
}

void Server::end(Epoch& epoch, Ending ending) {
  reply(epoch.target->rank, epoch.origin, wire::Over{epoch.id, ending});
  close(epoch);
}

void Server::close(Epoch& epoch) {
  Target& target = *epoch.target;
  unseat(epoch);
  if (epoch.dying && --target.dying == 0) schedule(target);
  if (epoch.in_queue()) leave_queue(epoch);
  if (epoch.locks() && epoch.state != Epoch::State::kWaiting) {
    target.ledger.close(epoch.writer);
    if (target.ledger.has_litter()) schedule(target);
  }
  recent_ = nullptr;
  auto node = epochs_.extract({epoch.origin, epoch.id});
  if (spare_.size() == kSpareEpochs) return;
  std::destroy_at(&epoch);
  std::construct_at(&epoch);
  spare_.push_back(std::move(node));
}

}  // namespace tidelock::protocol
