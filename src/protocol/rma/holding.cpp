// Why a granted epoch's records may have to wait, and how they go on.
//
// An abandoned write must not land after an epoch that began after its error. So before a write
// follows another source's epoch, its origin's machine must have echoed a stamp that is no older
// than that epoch's arrival. It had not given up by then, whatever any clock says. Meanwhile no
// later epoch is granted, or the write could be overtaken for ever. That ends once the answer is
// overdue. A write with no lock is never given up, but its rank may have died, which the echo would
// follow. Of epochs that have begun it asks only after those with locks, since no other can begin
// before the owner has heard of that death.
// A holder may also hear the news inside its epoch. So once it has let go of its lock, the echo
// must be no older than its last access. Until then only its writes count, and only those that
// conflict, or every write beside a shared holder would wait. So do the writes of an epoch with no
// lock. If it writes such bytes again while the question is out, other sources' writes wait for the
// second answer, unless it is overdue. Such a question keeps no lock out, since among many machines
// one is always open. An origin may waive the question if its program takes news of failures only
// from MPI. Such news comes behind the lease clock or the End that stops the write.
//
// The epochs of the rank's other windows over the same bytes count too. While such a question is
// out, the locks and other sources' writes that come to those windows wait, unless it is overdue.
// None waits for a question that began after its own wait, so neither side starves.
// While shared memory was detached, another rank's window may have used it unseen. So a write there
// also needs an echo from after its return.
//
// A local origin needs no question. Its writes stop as soon as its process begins to end.
//
// Fetched bytes must not pile up ahead of the records that reclaim locks. So on a link that is
// backed up, each reader waits until its earlier share has been acknowledged.
//
// Nor may the server wait for a disk, so an operation on a mapped file waits for its pages.
#include "protocol/rma/server.hpp"

namespace tidelock::protocol {
namespace {

using wire::Action;
using wire::Kind;

constexpr std::size_t kShareBytes = 32 * 1024;

// These concern only what the origin has been answered, and must count even if the epoch ends.
bool may_overtake(const wire::Record& request) {
  const Kind kind = request.header.kind;
  if (kind != Kind::kSync) return kind == Kind::kConfirm || kind == Kind::kQuery;
  return request.as<wire::Sync>().value_or(wire::Sync{}).purpose == wire::Purpose::kRelease;
}

std::optional<wire::Operation> operation_in(const wire::Record& request) {
  return request.header.kind == Kind::kOperation ? request.as<wire::Operation>() : std::nullopt;
}

bool may_write(const wire::Operation& operation) {
  const bool only_fetches =
      operation.action == Action::kGetAccumulate && operation.op == Operator::kNoOp;
  return operation.action != Action::kGet && operation.action != Action::kCheck && !only_fetches;
}

bool has_pages(Epoch& epoch, const wire::Operation& header, Bytes body) {
  Memory& memory = *epoch.target->memory;
  if (epoch.paged_in || header.action == Action::kCheck || !memory.may_stall()) return true;
  Operation& operation = Operation::scratch();
  return epoch.paged_in =
             !operation.decode(body) || memory.is_at_hand(operation.runs(), may_write(header));
}

}  // namespace

bool Server::is_still_wanted(Epoch& epoch, bool writes) {
  if (!epoch.remote) return true;
  const Beginnings& others = epoch.locks() ? epoch.target->granted : epoch.target->locked;
  Time needed = others.latest_apart_from(epoch.source);
  if (writes) needed = std::max(needed, epoch.target->released.latest_apart_from(epoch.source));
  return was_wanted_at(epoch, needed);
}

bool Server::was_wanted_at(Epoch& epoch, Time needed) {
  if (epoch.wanted_at < needed) epoch.wanted_at = host_.wanted_at(epoch.origin, needed);
  return epoch.wanted_at >= needed;
}

bool Server::keeps_locks_out(const Target& target) {
  return std::ranges::any_of(
      target.unsure, [&](const Epoch& epoch) { return !epoch.is_overdue(host_.lease_time()); });
}

// Whether a write may follow those of the shared epochs that are still open.
bool Server::may_follow_holders(Epoch& epoch, const wire::Operation& header, Bytes body) {
  Target& target = *epoch.target;
  const SharedWrites& writes = target.shared_writes;
  const wire::Effect effect = wire::effect_of(header.action, header.op);
  if (!epoch.remote || writes.latest_apart_from(epoch.source, effect) <= epoch.wanted_at)
    return true;
  Operation& operation = Operation::scratch();
  if (!operation.decode(body)) return true;
  const Time needed = writes.latest_apart_from(epoch.source, effect, operation.outline());
  if (was_wanted_at(epoch, needed)) return true;
  const Time before = std::exchange(epoch.conflict_by, needed);
  if (before != kLongAgo && before < needed && !epoch.as_asked_again.is_linked() &&
      !epoch.is_overdue(host_.lease_time())) {
    target.asked_again.push_back(epoch);
  }
  return false;
}

// The date that a write through another window must follow. The target's gate must be shut.
Time Server::latest_use_apart_from(Target& target, Source source, wire::Effect effect,
                                   const Run& run) {
  // Nobody dates an exclusive holder's writes, so its epoch counts as begun when they are found.
  if (std::exchange(target.may_have_written, false) && target.lock.holding() == 1) {
    const Epoch& holder = target.lock.holders().front();
    if (holder.exclusive()) target.locked.note(holder.source, host_.lease_time());
  }
  return std::max({target.locked.latest_apart_from(source),
                   target.released.latest_apart_from(source),
                   target.shared_writes.latest_apart_from(source, effect, run)});
}

bool Server::may_follow_other_windows(Epoch& epoch, Bytes body) {
  Target& target = *epoch.target;
  if (!epoch.remote || epoch.wanted_at == Time::max()) return true;
  if (!target.may_overlap() && dynamic_windows_ == 0) return true;
  Operation& operation = Operation::scratch();
  if (!operation.decode(body)) return true;
  const Run run = operation.outline();
  Time needed = target.is_dynamic ? target.memory->reattached_by(run.stretch(), host_.lease_time())
                                  : kLongAgo;
  for_each_over(target, run.stretch(), [&](Target& other) {
    if (!target.is_dynamic && !other.may_overlap()) return;  // the write is out of range
    Run there = run;
    there.offset += target.address - other.address;
    if (other.lost || !other.memory->ever_exposed().meets(there.stretch())) return;
    shut_gate(other);
    other.is_under_dynamic |= target.is_dynamic && !other.is_dynamic;
    needed =
        std::max(needed, latest_use_apart_from(other, epoch.source, operation.effect(), there));
  });
  if (was_wanted_at(epoch, needed)) return true;
  epoch.held_since = std::min(epoch.held_since, host_.lease_time());
  if (!epoch.as_asked_for_overlap.is_linked()) asked_for_overlap_.push_back(epoch);
  return false;
}

// The writer that the target's later locks and writes must not overtake, if there is one.
const Epoch* Server::first_asked_for_overlap(const Target& target) {
  if (!target.may_overlap() || asked_for_overlap_.empty()) return nullptr;
  const Time now = host_.lease_time();
  for (const Epoch& asked : asked_for_overlap_) {
    if (asked.target->rank == target.rank && !asked.is_overdue(now)) return &asked;
  }
  return nullptr;
}

bool Server::must_give_way(Epoch& writer) {
  if (const Epoch* asked = first_asked_for_overlap(*writer.target)) {
    if (asked == &writer) return false;  // or the firsts of two lines could wait for each other
    writer.held_since = std::min(writer.held_since, host_.lease_time());
    if (asked->source != writer.source && asked->held_since <= writer.held_since) return true;
  }
  const auto& line = writer.target->asked_again;
  return !line.empty() && line.front().source != writer.source;
}

// So that the questions of a queue overlap, and its answers are there when the turns come.
void Server::ask_early(Epoch& waiter, const wire::Record& request) {
  if (!waiter.far || waiter.waits_to_write) return;
  const auto operation = operation_in(request);
  waiter.waits_to_write = operation && may_write(*operation);
  if (waiter.asked || !(waiter.exclusive() || waiter.waits_to_write)) return;
  waiter.asked = true;
  waiter.wanted_at =
      host_.wanted_at(waiter.origin, waiter.target->arrived.latest_apart_from(waiter.source));
}

bool Server::may_send(Rank origin, Share& share) {
  if (share.bytes < kShareBytes) return true;
  if (!host_.has_room(origin, share.place)) return false;
  share.bytes = 0;
  return true;
}

// Null if the record need not wait.
Target::Held* Server::line_for(Epoch& epoch, const wire::Record& request) {
  const auto operation = operation_in(request);
  if (!operation || epoch.state != Epoch::State::kHeld || epoch.unseen != 0) return nullptr;
  if (may_write(*operation) && !may_follow_aliases(epoch)) {
    epoch.last_served = now_;
    return &epoch.target->backed_up;
  }
  if (may_write(*operation) && !is_still_wanted(epoch, true)) {
    // Silence ends no epoch without a lock, so such a one keeps locks out only while it is leased.
    const bool bars = epoch.locks() || host_.leased(epoch.origin);
    return bars ? &epoch.target->unsure : &epoch.target->backed_up;
  }
  if (!epoch.remote && may_write(*operation) && host_.is_dying(epoch.origin))
    return &epoch.target->backed_up;
  if (may_write(*operation) && (!may_follow_holders(epoch, *operation, request.body) ||
                                !may_follow_other_windows(epoch, request.body))) {
    return &epoch.target->backed_up;
  }
  if (may_write(*operation) && must_give_way(epoch)) {
    epoch.last_served = now_;  // the wait is not of its making
    return &epoch.target->backed_up;
  }
  const bool waits =
      (epoch.remote && wire::reads(operation->action) && !may_send(epoch.origin, epoch.share)) ||
      !has_pages(epoch, *operation, request.body);
  return waits ? &epoch.target->backed_up : nullptr;
}

// Returns whether it has parked the record.
bool Server::hold_back(Epoch& epoch, const wire::Record& request) {
  if (!epoch.as_held.is_linked()) {
    Target::Held* line = line_for(epoch, request);
    if (line == nullptr) {
      if (epoch.as_asked_again.is_linked()) epoch.as_asked_again.unlink(), schedule(*epoch.target);
      if (epoch.as_asked_for_overlap.is_linked()) {
        epoch.as_asked_for_overlap.unlink();
        for (const auto& [bytes, other] : footprints_) {
          if (other->rank == epoch.target->rank && other->may_overlap()) schedule(*other);
        }
      }
      epoch.conflict_by = kLongAgo;
      return epoch.paged_in = false;
    }
    line->push_back(epoch);
    defer(*epoch.target);
  } else if (may_overtake(request)) {
    return false;
  }
  epoch.park(request);
  return true;
}

void Server::resume_held(Target& target) {
  while (!target.asked_again.empty() && target.asked_again.front().is_overdue(host_.lease_time()))
    target.asked_again.pop_front();
  Target::Held due;
  due.splice(due.end(), target.unsure);
  due.splice(due.end(), target.backed_up);
  while (!due.empty() && !target.lost) {
    Epoch& epoch = due.front();
    due.pop_front();
    Bytes parked = epoch.parked.view();
    Target::Held* line = line_for(epoch, wire::take_record(parked));
    if (line == nullptr && (allowance_ <= 0 || !host_.leased(epoch.origin))) {
      line = &target.backed_up;
      if (allowance_ <= 0) schedule(target);
    }
    if (line == nullptr) {
      replay(epoch);
    } else {
      line->push_back(epoch);
      defer(target);
    }
  }
}

}  // namespace tidelock::protocol
