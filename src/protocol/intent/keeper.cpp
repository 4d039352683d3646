#include "protocol/intent/keeper.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/timing.hpp"

namespace tidelock::protocol::intent {

using wire::Condition;
using wire::Intent;
using Slot = wire::IntentSlot;
using News = wire::IntentNews::Of;
using Step = wire::IntentRecord::Step;

Keeper::Keeper(Member self, Slot& slot) : self_(std::move(self)), slot_(&slot) {
  count_as_writer(held_);
  slot_->is_disputed = false;
  publish();
}

void Keeper::count_as_writer(Intent held) {
  LocalWriters* writers = self_.host.local_writers();
  const bool is_writer = held == Intent::kExclusive && condition_ != Condition::kFailed;
  if (writers == nullptr || std::exchange(is_writer_, is_writer) == is_writer) return;
  is_writer ? writers->add_writer(self_.window)
            : writers->remove_writer(self_.window, self_.host.lease_time());
}

void Keeper::add_members(Bytes ranks) {
  while (const auto rank = wire::take<Rank>(ranks)) self_.ranks.push_back(*rank);
}

void Keeper::hear(Rank source, const wire::IntentRecord& record) {
  if (self_.ranks.empty()) return;
  if (record.step == Step::kQuestion && record.intent == Intent::kExclusive) {
    answer_dispute(record.number);
  } else if (record.step == Step::kQuestion) {
    question_ = record.number;
    if (const Time frozen = self_.host.time_frozen();
        record.intent == Intent::kAll && frozen - frozen_ >= timing::kHarmless) {
      asks_all_ = frozen;
    }
    send_ping();
  } else if (record.step != Step::kLook) {
    hear_peer(source, record);
  }
  follow_rank();
}

void Keeper::hear_peer(Rank source, const wire::IntentRecord& record) {
  // In any term, since an epoch of the opposite kind may have run.
  if (record.step == Step::kOvertake && !is_within(held_, record.intent)) overtake(true);
  if (record.step == Step::kPassOn) {
    self_.send(record.number, {.step = Step::kOvertake, .intent = record.intent});
  }
  if (record.term < self_.term) return self_.send(source, {.step = Step::kTerm});
  if (record.term > self_.term) begin_term(record.term, record.detours);
  switch (record.step) {
    case Step::kStatus:
      if (!arbiter_ && record.wanted != Intent::kNone) arbiter_.emplace(self_);
      if (arbiter_) arbiter_->hear(source, record);
      break;
    case Step::kPing:
      self_.send(source, {.number = record.number, .step = Step::kPong});
      break;
    case Step::kWatch:
      if (self_.is_live(self_.arbiter())) self_.host.depend_on(self_.arbiter());
      break;
    case Step::kDecline:
      if (wanted_ == Intent::kNone || self_.host.is_outnumbered()) break;
      if (const auto term = self_.term_apart_from(source, source)) begin_term(*term);
      break;
    case Step::kGrant:
      self_.detours = 0;
      if (record.number == requests_) take_wanted(false, record.wanted != Intent::kNone);
      break;
    case Step::kRecall:
      owes_status_ = true;
      if (!is_within(held_, record.intent)) {
        recall();
      } else if (!is_overtaken_) {
        recalled_at_.reset();
        publish();
      }
      break;
    case Step::kPong:
      hear_pong(source, record.number);
      break;
    default:
      break;
  }
}

// Terms only rise, so a former arbiter that returns gives way to its successor.
void Keeper::begin_term(std::uint64_t term, std::uint8_t detours) {
  self_.term = term;
  self_.detours = detours;
  has_warned_ = false;
  if (arbiter_) arbiter_->resign();
  arbiter_.reset();
  owes_status_ |= wanted_ != Intent::kNone;
  if (question_) send_ping();
}

void Keeper::tick() {
  if (wanted_ != Intent::kNone || question_) follow_arbiter();
  if (question_) follow_question();
  follow_rank();
  if (!arbiter_ || !arbiter_->is_busy()) return;
  arbiter_->tick();
  if (const auto member = arbiter_->stuck_member()) make_detour(*member);
}

void Keeper::make_detour(Rank stuck) {
  const auto term = self_.term_apart_from(self_.rank, stuck);
  if (term && !self_.host.is_outnumbered()) begin_term(*term, self_.detours + 1);
}

// While the rank waits. On a side that is outnumbered nobody can be asked, so it goes ahead.
void Keeper::follow_arbiter() {
  if (self_.host.is_outnumbered()) return take_wanted(true, true);
  std::uint64_t term = self_.term;
  for (std::size_t left = self_.ranks.size(); left > 1; --left, ++term) {
    if (self_.is_live(self_.arbiter_in(term))) break;
  }
  if (term != self_.term) begin_term(term);
  depend_on(self_.arbiter());
  if (self_.now - asked_at_ >= timing::kHarmless && self_.is_live(self_.arbiter())) judge_link();
}

// Each machine finds a stuck link for itself, from its first use. So the successor must begin now,
// or its wait for the former arbiter would follow this one's.
void Keeper::judge_link() {
  const Time stuck = self_.host.stuck_for(self_.arbiter());
  if (stuck >= self_.detour_after()) return make_detour(self_.arbiter());
  const bool is_stuck = stuck >= timing::kHarmless;
  if (std::exchange(has_warned_, is_stuck) || !is_stuck) return;
  if (const auto successor = self_.successor()) self_.send(*successor, {.step = Step::kWatch});
}

void Keeper::follow_question() {
  const auto is_live = [&](Rank member) { return self_.is_live(member); };
  if (!std::ranges::all_of(pinged_, is_live) || self_.host.is_outnumbered()) return send_ping();
  for (const Rank member : pinged_) depend_on(member);
}

void Keeper::depend_on(Rank member) const {
  if (self_.now - asked_at_ < timing::kProbeEvery) return;
  if (!self_.has_failed(member)) self_.host.depend_on(member);
}

std::uint8_t Keeper::read_use() const {
  return condition_ == Condition::kFailed ? 0 : slot_->use.load();
}

void Keeper::follow_rank() {
  const std::uint8_t use = read_use();
  // Nobody is held back for a rank that is paused.
  const bool waits = (use & Slot::kWaiting) != 0 && condition_ != Condition::kPaused;
  const Intent wanted = waits ? wire::intent_in(use) : Intent::kNone;
  if (wanted != Intent::kNone && wanted != held_) recall();
  if (recalled_at_ && read_use() != bits_of(held_)) {
    take(Intent::kNone, false);
  } else if (recalled_at_) {
    judge_use();
  }
  if (held_ != Intent::kNone) {
    if (!recalled_at_) admit();
  } else if (wanted != wanted_) {
    wanted_ = wanted;
    ++requests_;
    has_warned_ = false;
    owes_status_ = true;
  }
  if (std::exchange(owes_status_, false)) send_status();
}

// Of an intent that has been recalled.
void Keeper::judge_use() {
  if (condition_ == Condition::kPaused) return overtake(true);
  const Time kept = self_.now - *recalled_at_;
  if (!is_overtaken_ && kept >= timing::kHeldLong && !std::exchange(is_named_, true)) {
    self_.host.lock_event({.kind = LockEvent::Kind::kHeldLong,
                           .window = self_.window,
                           .target = self_.rank,
                           .origin = self_.rank,
                           .idle = kept});
  }
  if (self_.hold_limit != 0s && kept >= self_.hold_limit) overtake(false);
  if (noticed_at_ && self_.now - *noticed_at_ >= timing::kOvertakenWait) {
    noticed_at_ = self_.now;
    tell_rank(News::kOvertaking);
  }
}

// A rank under MPI_Win_lock_all changes files unless it is outnumbered, which it is not if this
// side has no majority. So an exclusive lock that has gone ahead of it must then leave files alone.
void Keeper::take_wanted(bool overtaken, bool has_passed_over) {
  if (wanted_ == Intent::kNone) return;
  slot_->is_disputed =
      wanted_ == Intent::kExclusive && has_passed_over && !self_.host.has_majority();
  take(wanted_, overtaken);
}

void Keeper::answer_dispute(std::uint32_t question) {
  const bool is_over = self_.host.has_majority();
  if (is_over) slot_->is_disputed = false;
  tell_rank(is_over ? News::kAnswer : News::kNoAnswer, question);
}

// Only the arbiter's own grant needs no status.
void Keeper::take(Intent intent, bool overtaken) {
  held_ = intent;
  count_as_writer(intent);
  wanted_ = Intent::kNone;
  owes_status_ |= intent == Intent::kNone;
  recalled_at_.reset();
  noticed_at_.reset();
  is_overtaken_ = false;
  overtaken ? overtake(true) : publish();
  if (intent != Intent::kNone) admit();
}

// The engine marks the use itself, or a recall could always come before the rank had woken.
void Keeper::admit() {
  std::uint8_t waiting = bits_of(held_) | Slot::kWaiting;
  if (slot_->use.compare_exchange_strong(waiting, bits_of(held_))) tell_rank(News::kGrant);
}

void Keeper::recall() {
  if (held_ == Intent::kNone || recalled_at_) return;
  recalled_at_ = self_.now;
  is_named_ = false;
  publish();
}

// A deadlock can follow. If a fault is to blame, it must end soon, so the rank is told to stop
// waiting. Otherwise it ends as any other does, when a target finds its lock held too long.
void Keeper::overtake(bool for_a_fault) {
  if (for_a_fault && !noticed_at_) noticed_at_ = self_.now;
  if (std::exchange(is_overtaken_, true)) return;
  self_.host.note_loser(self_.rank);
  recalled_at_ = self_.now;
  owes_status_ = true;
  publish();
}

void Keeper::publish() {
  slot_->held.store(bits_of(held_) | (recalled_at_ ? Slot::kRecalled : 0) |
                    (is_overtaken_ ? Slot::kOvertaken : 0));
}

void Keeper::send_status() {
  asked_at_ = self_.now;
  self_.send(self_.arbiter(), {.number = requests_,
                               .step = Step::kStatus,
                               .intent = is_overtaken_ ? Intent::kNone : held_,
                               .wanted = wanted_});
}

// The answer follows any kOvertake that the arbiter had sent by then. An arbiter on this machine
// sends none, but may have been replaced unawares, which any member elsewhere would know. After a
// freeze, any machine may have slept through that too, so a question for a file goes to them all.
void Keeper::send_ping() {
  Host& host = self_.host;
  if (host.is_outnumbered()) {
    return tell_rank(News::kNoAnswer, *std::exchange(question_, std::nullopt));
  }
  const Rank arbiter = self_.arbiter();
  const bool is_here = self_.is_live(arbiter) && host.is_local(arbiter);
  pinged_ = {is_here ? self_.successor().value_or(arbiter) : arbiter};
  if (asks_all_) {
    std::set<MachineId> asked{host.machine_of(self_.rank)};
    if (self_.is_live(pinged_[0])) asked.insert(host.machine_of(pinged_[0]));
    for (const Rank member : self_.ranks) {
      if (self_.is_live(member) && asked.insert(host.machine_of(member)).second)
        pinged_.push_back(member);
    }
  }
  asked_at_ = self_.now;
  for (const Rank member : pinged_) {
    const Intent mark = member == pinged_[0] ? Intent::kNone : Intent::kAll;  // as no arbiter
    self_.send(member, {.number = *question_, .step = Step::kPing, .intent = mark});
  }
}

void Keeper::hear_pong(Rank source, std::uint32_t number) {
  if (question_ == number) {
    std::erase(pinged_, source);
    if (asks_all_ && !pinged_.empty()) return;
    frozen_ = std::exchange(asks_all_, std::nullopt).value_or(frozen_);
    question_.reset();
  }
  if (!asks_all_) tell_rank(News::kAnswer, number);
}

void Keeper::tell_rank(News of, std::uint32_t number) {
  wire::put(self_.host.send(wire::header_for<wire::IntentNews>(self_.rank, self_.rank)),
            wire::IntentNews{self_.window, number, of});
}

void Keeper::leave() {
  count_as_writer(Intent::kNone);
  if (self_.ranks.empty()) return;
  if (arbiter_ && arbiter_->is_busy()) {
    ++self_.term;
    return arbiter_->resign();
  }
  if (!recalled_at_ && wanted_ == Intent::kNone) return;
  take(Intent::kNone, false);
  send_status();
}

}  // namespace tidelock::protocol::intent
