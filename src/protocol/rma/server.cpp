#include "protocol/rma/server.hpp"

namespace tidelock::protocol {

using wire::Ending;
using wire::Kind;
using wire::Purpose;

Server::Server(Host& host, const Time& now, Time hold_limit)
    : host_(host), now_(now), hold_limit_(hold_limit), operation_(new Operation) {}

Server::~Server() {
  targets_.clear();  // their lists point into the epochs
}

bool Server::expose(Rank rank, const wire::Expose& window, std::unique_ptr<Memory> memory) {
  const auto [place, added] = targets_.try_emplace({rank, window.window});
  if (!added) return false;
  Target& target = place->second;
  target.rank = rank;
  target.window = window.window;
  target.unit = window.unit;
  target.bounds = Bounds(window.size);
  target.memory = std::move(memory);
  return true;
}

bool Server::change_region(Rank rank, const wire::Region& region) {
  Target* target = find_target(rank, region.window);
  if (target == nullptr || target->memory->base() != nullptr) return false;
  return region.size < 0 ? target->bounds.detach(region.address)
                         : target->bounds.attach(region.address, region.size);
}

Target* Server::find_target(Rank rank, ContextId window) {
  const auto found = targets_.find({rank, window});
  return found == targets_.end() || found->second.owner_gone ? nullptr : &found->second;
}

Epoch* Server::find_epoch(Rank origin, wire::EpochId id) {
  if (recent_ != nullptr && recent_->id == id && recent_->origin == origin) return recent_;
  const auto found = epochs_.find({origin, id});
  return recent_ = found == epochs_.end() ? nullptr : &found->second;
}

void Server::handle(const wire::Record& request, std::uint32_t era) {
  if (request.header.kind == Kind::kLock) return open(request, era);
  const auto id = request.as<wire::EpochId>();
  if (!id) return;
  Epoch* epoch = find_epoch(request.header.source, *id);
  if (epoch == nullptr) {
    // The origin has been told that the epoch is over, or has given it up.
    if (request.header.kind == Kind::kQuery) return answer(request, nullptr);
    return note_refusal(request.header);
  }
  Target& target = *epoch->target;
  if (epoch->state == Epoch::State::kWaiting) return park(*epoch, request);
  if (!step(*epoch, request)) advance(target);
}

void Server::open(const wire::Record& request, std::uint32_t era) {
  const auto lock = request.as<wire::Lock>();
  const Rank origin = request.header.source;
  if (!lock || lock->mode > wire::Mode::kActive) return;
  if (lock->era != era && lock->mode != wire::Mode::kActive) return;  // given up already
  if (!ended_.empty() && ended_.contains(origin)) return;
  Target* target = find_target(request.header.destination, lock->window);
  if (target == nullptr) {
    reply(request.header.destination, origin, wire::Over{lock->epoch, Ending::kTargetFailed});
    return;
  }
  const auto [place, added] = epochs_.try_emplace({origin, lock->epoch});
  if (!added) return;
  Epoch& epoch = *(recent_ = &place->second);
  epoch.target = target;
  epoch.origin = origin;
  epoch.id = lock->epoch;
  epoch.mode = lock->mode;
  epoch.direct = lock->direct != 0;
  epoch.far = lock->far != 0 && epoch.locks();
  epoch.seen = lock->seen;
  epoch.since = epoch.last_used = now_;
  ++counters_.epochs;
  if (!epoch.locks()) {
    epoch.state = Epoch::State::kHeld;
    return;
  }
  target->lock.enqueue(epoch);
  if (target->gate_open && target->gate->take_over_from(origin)) {
    target->gate_open = false;
    grant(epoch);  // it has had the lock all along
  }
  advance(*target);
}

void Server::park(Epoch& epoch, const wire::Record& request) {
  Target& target = *epoch.target;
  const auto sync = request.header.kind == Kind::kSync ? request.as<wire::Sync>() : std::nullopt;
  const bool gives_up = sync && sync->purpose == Purpose::kRelease;
  if (gives_up || epoch.parked.size() > 2 * wire::kEagerCredit) {
    end(epoch, Ending::kLockLost);
    return advance(target);
  }
  std::byte* place = epoch.parked.extend(wire::record_bytes(request.body.size()));
  std::ranges::copy(request.body, wire::start_record(place, request.header));
}

// Grants for as long as it can. An epoch that has arrived whole comes and goes within the loop.
void Server::advance(Target& target) {
  const auto ready = [&](const Epoch& epoch) {
    if (!paused_.empty() && paused_.contains(epoch.origin)) return false;
    if (host_.leased(epoch.origin)) return true;
    deferred_.emplace(target.rank, target.window);
    return false;
  };
  if (target.gate_open && !target.gate->shut()) {
    deferred_.emplace(target.rank, target.window);
    return;
  }
  target.gate_open = false;
  while (!target.lock.waiters().empty()) {
    if (!paused_.empty()) drop_paused_waiters(target);
    Epoch* next = target.lock.next(ready);
    if (next == nullptr) break;
    grant(*next);
  }
  if (target.lock.waiters().empty()) {
    target.contended_since.reset();
    target.gate_open = target.gate && target.ledger.idle();
    if (target.gate_open) target.gate->open();
    return;
  }
  if (!target.contended_since) {
    target.contended_since = now_;
    contended_.emplace(target.rank, target.window);
  }
  if (!paused_.empty()) judge_holders(target);
}

void Server::retry() {
  for (const auto& [rank, window] : std::exchange(deferred_, {})) {
    if (Target* target = find_target(rank, window)) advance(*target);
  }
}

void Server::grant(Epoch& epoch) {
  Target& target = *epoch.target;
  target.lock.grant(epoch);
  target.ledger.open(epoch.writer);
  epoch.since = epoch.last_used = now_;
  if (target.ledger.newest() > epoch.seen) epoch.unseen = target.ledger.newest();

  const Buffer parked = std::move(epoch.parked);
  Bytes rest = parked.view();
  bool open = true;
  while (const auto request = wire::take_record(rest)) {
    if (open) {
      open = step(epoch, request);
    } else if (request.header.kind == Kind::kQuery) {
      answer(request, nullptr);
    }
  }
}

// Acts on one record of an epoch that has been granted. Returns false once the lock may pass on.
bool Server::step(Epoch& epoch, const wire::Record& request) {
  // A use that comes too late to keep the lock must not hide how long it lay unused.
  if (epoch.state != Epoch::State::kRevoking) epoch.last_used = now_;
  const bool held = epoch.state == Epoch::State::kHeld;
  switch (request.header.kind) {
    case Kind::kOperation:
      if (!held) return true;
      return epoch.unseen != 0 ? refuse(epoch) : operate(epoch, request.body);
    case Kind::kSync: {
      const auto sync = request.as<wire::Sync>();
      return !sync || synchronize(epoch, *sync);
    }
    case Kind::kConfirm:
      if (const auto confirm = request.as<wire::Confirm>(); confirm && epoch.locks()) {
        epoch.target->ledger.confirm(epoch.writer, confirm->ticket);
      }
      return true;
    case Kind::kRepair:
      if (const auto repair = request.as<wire::Repair>(); repair && held && epoch.exclusive()) {
        epoch.target->ledger.retire(repair->through);
      }
      return true;
    case Kind::kQuery:
      answer(request, &epoch);
      return true;
    default:
      return true;
  }
}

bool Server::operate(Epoch& epoch, Bytes body) {
  Target& target = *epoch.target;
  Operation& operation = *operation_;
  if (!epoch.first_applied) epoch.first_applied = now_;
  if (!operation.decode(body)) {
    ++epoch.rejected;
    return true;
  }
  epoch.rejecting = (epoch.rejecting && operation.continued()) ||
                    !std::ranges::all_of(operation.runs(), [&](const Run& run) {
                      return target.bounds.contain(run);
                    });
  std::byte* fetched = nullptr;
  if (operation.reads()) {
    fetched = reply(target.rank, epoch.origin, wire::Data{epoch.id, 1}, operation.bytes());
  }
  const auto outcome = epoch.rejecting ? Operation::Outcome{Memory::Result::kFault}
                                       : operation.apply(*target.memory, fetched);
  if (outcome.wrote && epoch.locks()) {
    for (const Run& run : operation.runs()) target.ledger.record(epoch.writer, run);
  }
  if (outcome.result == Memory::Result::kDone) {
    counters_.operations += operation.continued() ? 0 : 1;
    counters_.bytes += operation.bytes();
    return true;
  }
  if (fetched != nullptr) {
    wire::put(fetched - sizeof(wire::Data), wire::Data{epoch.id, 0});
    std::memset(fetched, 0, operation.bytes());  // so that no stale buffer leaves the engine
  }
  ++epoch.rejected;
  if (outcome.result != Memory::Result::kOwnerGone) return true;
  target.owner_gone = true;
  end(epoch, Ending::kTargetFailed);
  return false;
}

bool Server::synchronize(Epoch& epoch, const wire::Sync& sync) {
  if (epoch.state == Epoch::State::kRevoking) return true;
  if (sync.purpose == Purpose::kRelease) {
    close(epoch);
    return false;
  }
  if (sync.purpose == Purpose::kAbandon && epoch.state == Epoch::State::kUnlocked) {
    reclaim(epoch, Cause::kUnreachable, true);
    return false;
  }
  if (epoch.state != Epoch::State::kHeld) return true;
  if (epoch.unseen != 0 && sync.purpose != Purpose::kProgress) return refuse(epoch);

  // An epoch that was applied within one turn of the engine had arrived whole, and needs no report.
  const bool kept =
      sync.purpose == Purpose::kUnlock && epoch.far && epoch.first_applied.value_or(now_) != now_;
  reply(epoch.target->rank, epoch.origin,
        wire::Ack{epoch.id, sync.ticket, std::exchange(epoch.rejected, 0), kept});
  if (kept) {
    epoch.target->lock.remove(epoch);
    epoch.state = Epoch::State::kUnlocked;
    epoch.writer.acknowledged = sync.ticket;
    return false;
  }
  if (sync.purpose == Purpose::kUnlock) {
    close(epoch);
    return false;
  }
  if (sync.purpose == Purpose::kFlush) {
    epoch.writer.position = epoch.writer.acknowledged = sync.ticket;
  }
  return true;
}

// Tells the origin of a report instead of letting it act. Returns whether the epoch still exists.
bool Server::refuse(Epoch& epoch) {
  reply(epoch.target->rank, epoch.origin,
        wire::Over{epoch.id, Ending::kUnseenReport, epoch.unseen});
  if (epoch.direct) {
    epoch.state = Epoch::State::kRefused;
    return true;
  }
  close(epoch);
  return false;
}

void Server::end(Epoch& epoch, Ending ending) {
  reply(epoch.target->rank, epoch.origin, wire::Over{epoch.id, ending});
  close(epoch);
}

void Server::close(Epoch& epoch) {
  if (epoch.locks()) {
    if (epoch.state != Epoch::State::kUnlocked) epoch.target->lock.remove(epoch);
    if (epoch.state != Epoch::State::kWaiting) epoch.target->ledger.close(epoch.writer);
  }
  recent_ = nullptr;
  epochs_.erase({epoch.origin, epoch.id});
}

}  // namespace tidelock::protocol
