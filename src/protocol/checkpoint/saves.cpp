// How a registrar has a save's two copies of each segment made. The first is at the member's own
// store, and the second at a partner. Where memory is short, either may go to another machine: see
// journal/short-of-memory.md.
#include "base/point.hpp"
#include "base/scramble.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Verb = Order::Verb;

constexpr Time kFirstWaitForRoom = 200ms;
constexpr int kMostDoublings = 7;

}  // namespace

// The last save of a job that stops is wanted only on disk, and nobody is told that it is safe.
// With a second copy it could use another machine's memory for the first.
bool Registrar::is_for_disk(const Call& call) const {
  return post_.disk != nullptr && post_.disk->is_stopping && call.claim.is_offer != 0 &&
         !call.captured_at && !call.has_lacked_memory;
}

// One copy replaces two only if those are on disk.
void Registrar::start_save(const Call& call) {
  has_one_copy_ = is_for_disk(call) && !is_unwritten();
  start_round(Phase::kSaving);
  next_ = {.step = call.step, .edition = round_};
  if (post_.disk != nullptr) next_.save = {post_.disk->job, round_};
  done_.assign(call.size, false);
  full_.clear();
  refused_.clear();
  had_rival_ = false;
  is_modest_ = must_press_ = false;
  clearing_.tries = 0;
  clearing_.not_before = {};
  sure_ = holders();
  leads_.clear();
  for (const auto& [i, member] : call.members) {
    next_.segments.push_back({member.size, {Copy{round_, member.store}}});
    SlotId& lead = leads_.try_emplace(member.store.machine, member.store.slot).first->second;
    lead = std::min(lead, member.store.slot);
    is_modest_ |= post_.host.room().is_large(member.size);
  }
  for (const auto& [i, member] : call.members) {
    const bool has_base = listed(member.store, i) != 0 && list_.segments[i].size == member.size;
    order(member.store,
          {.verb = Verb::kBegin, .segment = i, .size = member.size, .changes_only = has_base});
  }
}

// A census finishes a save whose drafts it finds, so they go before any member hears of the
// failure.
void Registrar::refuse_save(Outcome outcome) {
  refusal_ = outcome;
  awaited_.clear();
  settle(Phase::kRefusing);
}

// If the last checkpoint has a copy at the member, the holder of its other copy needs only the
// changes.
std::optional<StoreId> Registrar::holder_of_base(std::uint32_t segment) {
  const auto& [size, copies] = next_.segments[segment];
  const StoreId member = copies[0].store;
  if (listed(member, segment) == 0 || list_.segments[segment].size != size) return std::nullopt;
  const Copy& other = list_.segments[segment].other_than(member);
  const bool is_there = other.survives(post_) && !post_.layout.is_away(other.store);
  return is_there ? std::optional(other.store) : std::nullopt;
}

// The booked one, the usual one, or else one that is as far from the first copy and may have
// memory.
std::optional<StoreId> Registrar::partner_with_room(StoreId first, std::uint32_t segment) const {
  const Layout& layout = post_.layout;
  if (const auto booked = booked_partner(segment, first)) return booked;
  const auto lead = leads_.find(first.machine);
  const auto usual =
      layout.partner(name_, first, segment, lead == leads_.end() ? SlotId{} : lead->second);
  if (!usual || !full_.contains(usual->machine)) return usual;
  const auto other = layout.partner_in_step(name_, first, first, leads_.size(), full_);
  return other && layout.fitness(first, *other) >= layout.fitness(first, *usual) ? other
                                                                                 : std::nullopt;
}

// Orders the segment's next copy, if it lacks one. Returns false if that has ended the save.
bool Registrar::place_copy(std::uint32_t segment) {
  auto& [first, second] = next_.segments[segment].copies;
  if (!first.survives(post_) || post_.layout.is_out_of_reach(first.store)) {
    start_save_again(0s);
    return false;
  }
  if (second.survives(post_) || done_[segment]) return true;
  const bool is_at_member = first.serial == next_.edition;
  const auto last =
      is_at_member && !refused_.contains(segment) ? holder_of_base(segment) : std::nullopt;
  if (is_at_member &&
      (has_one_copy_ || (!last && !post_.layout.partner(name_, first.store, segment)))) {
    done_[segment] = true;
    second = {};
    order(first.store, {.verb = Verb::kComplete, .segment = segment, .source_copy = first.serial});
  } else if (last && (!full_.empty() || !has_better_partner(segment, first.store, *last))) {
    order_copy(segment, first, *last, last);
  } else if (const auto partner = partner_with_room(first.store, segment)) {
    order_copy(segment, first, *partner, last);
  } else if (is_modest_) {
    must_press_ = true;
  } else {
    lack_memory();
    return false;
  }
  return true;
}

// Returns false if the answer is for note_failure(). The segment's next copy need not wait for the
// end of the round.
bool Registrar::note_saved_copy(StoreId store, const Order& order, const Answer& answer) {
  const std::uint32_t segment = order.segment;
  auto& [first, second] = next_.segments[segment].copies;
  had_rival_ |= answer.shortage == Shortage::kBesideRivals ||
                answer.source_shortage == Shortage::kBesideRivals;
  if (answer.outcome == Outcome::kNoMemory) {
    full_.insert(store.machine);
    if (booked_partner(segment, first.store) == store)
      clearing_.members.at(segment).is_booked = false;
    if (holder_of_base(segment) == store) refused_.insert(segment);
    second = {};
  } else if (answer.source_failed != 0 && first.serial != next_.edition) {
    post_.hear_failed(first.store);
    start_save_again(0s);
    return true;
  } else if (answer.outcome != Outcome::kDone) {
    return false;
  } else {
    sure_.erase({store, segment});
    if (answer.source_shortage == Shortage::kNone) return true;
    full_.insert(first.store.machine);
    if (listed(first.store, segment) != 0) sure_.emplace(first.store, segment);
    first = std::exchange(second, {});
  }
  if (behind_.empty()) place_copy(segment);
  return true;
}

// Saves that each have a part of what they need must give way to each other. One in the background
// cannot, since its captures are all that is left of that step.
void Registrar::lack_memory() {
  Call& call = calls_.at(serving_);
  call.has_lacked_memory = true;
  if (has_one_copy_) return start_save_again(0s);
  call.facts.was_crowded = had_rival_;
  // Other saves may have moved their copies off the machines that refused first.
  const bool is_again = std::exchange(call.lacked_alone, !had_rival_);
  if (!had_rival_ && !is_again) return start_save_again(0s);
  if (!had_rival_ || call.facts.pause_ns != 0) return refuse_save(Outcome::kNoMemory);
  const std::uint64_t longest = kFirstWaitForRoom.count() << std::min(call.waits++, kMostDoublings);
  start_save_again(Time(1 + scramble(hash_of(name_) + round_) % longest));
}

// Its drafts go first, as they would at a successor.
void Registrar::start_save_again(Time wait) {
  put_call_back();
  waits_for_review_ = true;
  review_at_ = std::min(review_at_.value_or(Time::max()), post_.now + wait);
}

// Once all machines have refused, they are asked for the room that they keep for captures. That
// takes a new round, since its serial tells two transfers to one store apart.
void Registrar::continue_save() {
  start_round(Phase::kSaving);
  if (std::exchange(must_press_, false)) {
    is_modest_ = false;
    full_.clear();
    refused_.clear();
  }
  for (std::uint32_t i = 0; i < next_.segments.size(); ++i) {
    if (!place_copy(i)) return;
  }
  if (must_press_ || !awaited_.empty() || doubt_the_rest()) return;
  point("committing_save");
  Call& call = calls_.at(serving_);
  next_.saved_at = call.captured_at.value_or(post_.now);
  call.facts.is_progress = list_.blank() || next_.step > list_.step;
  commit(std::exchange(next_, {}));
  note_facts(call);
  if (is_unwritten()) record(0);
  announced_ = list_.surviving(post_);
  writes_first_ = has_one_copy_;
  ahead_of_repair_ = 0;
  leads_.clear();
  full_.clear();  // the old copies are about to go
  review_at_ = post_.now;
  phase_ = Phase::kCommitting;
}

}  // namespace tidelock::protocol::checkpoint
