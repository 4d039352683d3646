// How the server learns what local ranks did through a target's gate, and lets its own holders use
// it.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

constexpr Effort kPerWrite = 30;

// A dynamic window's owner has checked the run, and may have detached its bytes since. The log
// joins writes that touch, so one block may be longer than any operation.
bool is_within(const Target& target, const Run& run) {
  return wire::is_sane_up_to(run, run.count == 1 ? wire::kFarthest : wire::kFragmentBytes) &&
         (target.is_dynamic ? run.lowest() >= 0 : target.bounds.contain(run));
}

// A stray store has hit the gate, so nobody knows what was written, or by whom.
void spoil_accounts(Target& target) {
  for (const auto& report : target.ledger.reports()) report->is_spoiled = true;
  for (LockQueue::List* epochs : {&target.lock.holders(), &target.lockless}) {
    for (Epoch& epoch : *epochs) epoch.writer.is_spoiled = true;
  }
}

bool shows_next_store(Memory& memory, const Gatekeeper::Interrupted& write) {
  std::vector<std::byte> found(write.value.size());
  return !write.next.empty() && memory.load(write.next, found.data()) == Memory::Result::kDone &&
         write.is_shown_by(found);
}

Epoch* seated_at(const Target& target, std::size_t seat) {
  const auto found = target.seated.find(seat);
  return found == target.seated.end() ? nullptr : found->second;
}

}  // namespace

void Server::add_gate(Target& target) {
  auto site = target.memory->make_gate();
  if (!site) return;
  target.gate.emplace(std::move(site));
  gated_.push_back(target);
  shut_.push_back(target);
}

void Server::take_gate(Target& target, std::size_t dead) {
  Gatekeeper& gate = *target.gate;
  invariant(!target.is_shut(), "a gate is opened before it is taken again");
  shut_.push_back(target);
  gate.shut(dead);
  look_at_seats(target);
  if (gate.has_newcomers()) {
    const bool had_lock = gate.had_lock();
    bool any_holds = false;
    gate.meet_newcomers([&](std::size_t seat, const wire::Lock& lock, Gatekeeper::Sight sight) {
      any_holds = true;
      adopt(target, seat, lock, sight);
    });
    const Time now = host_.lease_time();
    const Time by = any_holds ? now : gate.left_by(now);
    target.arrived.note(kOwnMachine, by);
    target.granted.note(kOwnMachine, by);
    if (had_lock) target.locked.note(kOwnMachine, by);
  }
  date_gate_writes(target);

  std::size_t last = Gatekeeper::kNobody;
  Epoch* writer = nullptr;
  const auto record = [&](std::size_t seat, std::optional<std::uint64_t> round, const Run& run) {
    if (std::exchange(last, seat) != seat) {
      if ((writer = seated_at(target, seat)) != nullptr) follow(*writer, gate.look(seat));
      writer = seated_at(target, seat);
    }
    allowance_ -= kPerWrite;
    if (!is_within(target, run)) return spoil_accounts(target);
    const bool unsaved =
        writer != nullptr && round.value_or(writer->sight.round) == writer->sight.round;
    record_write(target, unsaved ? &writer->writer : nullptr, run);
  };
  gate.read_log(record);

  if (const auto write = gate.interrupted_write()) {
    for (const Run& run : write->written) record(gate.occupant(), std::nullopt, run);
    if (!std::ranges::all_of(write->next, [&](const Run& run) { return is_within(target, run); })) {
      spoil_accounts(target);
    } else if (shows_next_store(*target.memory, *write)) {
      for (const Run& run : write->next) record(gate.occupant(), std::nullopt, run);
    }
  }
  gate.finished();
}

void Server::adopt(Target& target, std::size_t seat, const wire::Lock& lock,
                   Gatekeeper::Sight sight) {
  const bool possible =
      seated_at(target, seat) == nullptr && target.lock.admits(lock.mode) && lock.epoch != 0;
  Epoch* epoch = possible ? add_epoch(target, target.gate->rank_at(seat), lock) : nullptr;
  if (epoch == nullptr) {
    target.gate->vacate(seat);
    return;
  }
  epoch->seen = target.ledger.newest();  // or it would not have been admitted
  target.lock.enqueue(*epoch);
  grant(*epoch);
  seat_epoch(*epoch, seat, sight);
}

void Server::seat_epoch(Epoch& epoch, std::size_t seat, Gatekeeper::Sight sight) {
  epoch.seat = seat;
  epoch.sight = sight;
  epoch.wants_seat = false;
  epoch.target->seated.emplace(seat, &epoch);
}

void Server::look_at_seats(Target& target) {
  // Backwards, because an epoch that has left is erased.
  for (std::size_t i = target.seated.size(); i-- > 0;) {
    const auto [seat, epoch] = *target.seated.nth(i);
    follow(*epoch, target.gate->look(seat));
  }
}

// Writes in the gate are dated when they are found.
void Server::date_gate_writes(Target& target) {
  Gatekeeper& gate = *target.gate;
  std::optional<Time> now;
  const auto note = [&](std::size_t seat, Epoch* epoch) {
    for (const wire::Effect effect : {wire::Effect::kReplaces, wire::Effect::kCombines}) {
      const Stretch bytes = gate.take_written(seat, effect);
      if (bytes.empty()) continue;
      if (!now) now = host_.lease_time();
      if (epoch != nullptr) epoch->acted_by = *now;
      target.shared_writes.note(effect,
                                {{bytes.begin, bytes.end - bytes.begin}, kOwnMachine, *now});
    }
  };
  for (const auto& [seat, epoch] : target.seated) note(seat, epoch);
  if (!gate.has_newcomers() || !gate.had_lockless()) return;
  for (std::size_t seat = 0; seat < gate.seats(); ++seat) note(seat, nullptr);
}

// Catches up with a seated epoch's flushes and its unlock. A release follows such an unlock.
void Server::follow(Epoch& epoch, Gatekeeper::Sight sight) {
  invariant(epoch.seated() && epoch.state == Epoch::State::kHeld, "only a holder has a seat");
  Target& target = *epoch.target;
  const Gatekeeper::Sight before = std::exchange(epoch.sight, sight);
  if (sight.uses != before.uses || sight.round != before.round) epoch.last_used = now_;
  if (sight.held && sight.round == before.round) return;
  target.ledger.save(epoch.writer);
  if (target.ledger.has_litter()) schedule(target);
  if (sight.held) return;
  target.seated.erase(std::exchange(epoch.seat, Gatekeeper::kNobody));
  epoch.acted_by = target.gate->left_by(host_.lease_time());
  unlock(epoch);
  if (target.lock.waiting() > 0) schedule(target);
}

// Afterwards the epoch can neither act nor save by itself. It may turn out to have unlocked.
void Server::unseat(Epoch& epoch) {
  if (!epoch.seated()) return;
  Target& target = *epoch.target;
  invariant(target.is_shut(), "a seat is taken away only while its gate is shut");
  follow(epoch, target.gate->vacate(epoch.seat));
  if (epoch.seated()) target.seated.erase(std::exchange(epoch.seat, Gatekeeper::kNobody));
}

void Server::remove_gate(Target& target) {
  for (const auto& [seat, epoch] : target.seated) epoch->seat = Gatekeeper::kNobody;
  target.seated.clear();
  target.gated.unlink();
  target.shut.unlink();
  target.gate.reset();
}

void Server::take_gates_of_dead(Rank origin) {
  open_gates();
  for (Target& target : gated_) {
    const std::size_t seat = target.gate->seat_of(origin);
    if (seat == Gatekeeper::kNobody) return;  // it was on another machine
    if (target.gate->is_used_by(seat)) take_gate(target, seat);
  }
}

void Server::offer_seats(Target& target) {
  target.seats_wanted = false;
  for (Epoch& holder : target.lock.holders()) {
    if (!holder.wants_seat || holder.state != Epoch::State::kHeld || holder.doomed) continue;
    const std::size_t seat = target.gate->seat_of(holder.origin);
    if (seat == Gatekeeper::kNobody) continue;
    const bool may_act = holder.unseen == 0 && seated_at(target, seat) == nullptr;
    const auto sight = may_act ? target.gate->offer(seat, holder.id, holder.mode) : std::nullopt;
    sight ? seat_epoch(holder, seat, *sight) : void(target.seats_wanted = true);
  }
}

void Server::open_shut_gates() {
  for (; !shut_.empty(); shut_.pop_front()) {
    Target& target = shut_.front();
    if (target.seats_wanted && !target.is_aliased) offer_seats(target);
    LockQueue& lock = target.lock;
    const bool strangers = lock.holding() > target.seated.size() || !target.unsure.empty() ||
                           target.is_aliased || first_asked_for_overlap(target) != nullptr;
    const bool queue = lock.waiting() > 0;
    const bool is_simple = target.is_simple() && target.asked_again.empty() && !target.is_aliased;
    const Stretch for_engine = is_simple ? Stretch() : only_for_engine(target);
    target.may_have_written |= for_engine.begin != Stretch::everything().begin;
    target.gate->open({
        .barred =
            strangers || queue || !target.doomed.empty() || (!is_simple && awaits_digests(target)),
        .for_long =
            strangers || (queue && (lock.waiters().front().far || lock.waiters().back().far)),
        .unsaved = target.ledger.unsaved(),
        .newest_report = target.ledger.newest(),
        .only_for_engine = for_engine,
    });
  }
}

}  // namespace tidelock::protocol
