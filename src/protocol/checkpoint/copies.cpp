#include "protocol/checkpoint/copies.hpp"

#include "protocol/checkpoint/block_pool.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Verb = Order::Verb;

// What a machine's transfers may have under way together, if ranks wait for them.
constexpr std::size_t kMachineCredit = 8 << 20;
constexpr std::size_t kLeastCredit = 4 * kPieceBytes;
constexpr std::size_t kMostCredit = 2 << 20;

constexpr Effort kPerBlockFreed = 50'000;

}  // namespace

Copies::Copies(Post& post, Calls& calls)
    : post_(post),
      calls_(calls),
      credit_(std::clamp(kMachineCredit / post.layout.planned_on(post.self.machine), kLeastCredit,
                         kMostCredit)) {}

Copies::Slot* Copies::find(const Name& name, std::uint32_t segment) {
  const auto found = slots_.find({name, segment});
  return found == slots_.end() ? nullptr : &found->second;
}

void Copies::for_each_slot(const Name& name, const std::function<void(const Key&, Slot&)>& action) {
  for (auto each = slots_.lower_bound({name, 0}); each != slots_.end() && each->first.first == name;
       ++each) {
    action(each->first, each->second);
  }
}

void Copies::receive(StoreId from, const Name& name, const Order& order, Bytes tail) {
  const Duty duty{name, from, order};
  if (order.serial == 0 || order.verb > Verb::kLoad || !is_size(order.size) ||
      !post_.layout.has(order.source)) {
    return answer(duty, Outcome::kFault);
  }
  if (order.verb == Verb::kReport) return report_all(duty);
  if (order.verb == Verb::kDoubt) {
    if (Slot* slot = find(name, order.segment)) {
      slot->was_sure = false;
      slot->is_doubted = true;
      if (Room& room = post_.host.room(); room.is_large(slot->settled_size()))
        slot->hold = room.claim(name, 0);
      slot->next = order.next;
    }
    return answer(duty, Outcome::kDone);
  }
  if (order.is_for_window()) return start_inflow(duty);
  if (order.verb == Verb::kWrite || order.verb == Verb::kWriteNow) return start_write(duty, tail);
  if (order.verb == Verb::kComplete) {
    const Pull pull{order.serial, order.segment, Pull::Shape::kAll, order.source_copy};
    return outflows_.push_back({.name = name, .to = from, .pull = pull, .credit = 1, .duty = duty});
  }
  Slot& slot = slots_[{name, order.segment}];
  slot.term = post_.term(name);
  unclaimed_.erase({name, order.segment});
  slot.reach = order.reach;
  slot.listing = order.listing;
  slot.next = order.next;
  slot.was_sure = order.verb == Verb::kSettle || (order.next.edition != 0 && slot.is_sure());
  slot.is_doubted = slot.is_saved = false;
  slot.is_first = order.verb == Verb::kBegin;
  if (slot.is_first || order.is_awaited != 0) slot.home = home_for(order.size);
  if (slot.is_first) slot.rank_bytes = rank_bytes_;
  await_on_disk(slot, order.unwritten);
  const std::int64_t had = std::max(slot.settled_size(), slot.draft ? slot.draft->size() : 0);
  const bool was_filling = slot.draft && !slot.complete;
  if (slot.has_whole_draft() && slot.draft->claim) slot.hold = slot.draft->claim;
  keep_only(slot, order.keep);
  // Its saves have left as much again. But a tight machine will soon have other copies instead.
  if (order.is_listed == 0 || slot.rank_bytes == 0 || !post_.host.room().is_tight(had))
    slot.to_free += 2 * (had - slot.settled_size());
  if (was_filling) end_unwanted_inflows();
  if (order.verb == Verb::kSettle) return settling_.push_back(duty);
  if (order.changes_only != 0 &&
      (slot.settled == 0 || slot.merging || slot.image.size != order.size)) {
    return answer(duty, Outcome::kMissing);
  }
  // Trying it would fill the machine for a moment, and fail other saves.
  if (const auto pool = order.is_optional != 0 ? post_.host.pool() : nullptr;
      pool && !pool->may_have_room(2 * order.size)) {
    return answer(duty, Outcome::kNoMemory);
  }
  start_draft(slot, order);
  if (order.next.edition != 0) slot.draft->claim = take_booking({name, order.segment});
  if (order.verb == Verb::kCopy) return start_inflow(duty);
  if (order.verb == Verb::kLoad) return start_load(duty, tail);
  slot.call = order.call;
  if (const Image* captured = calls_.captured(order.call, order.size)) {
    slot.draft.emplace(*captured);
    slot.complete = true;
  }
  const bool goes_on = slot.complete || calls_.memory(order.call, order.size) != nullptr;
  answer(duty, goes_on ? Outcome::kDone : Outcome::kAbandoned);
}

void Copies::receive(StoreId /*from*/, const Name& name, const Result& result) {
  if (result.result.outcome != Outcome::kDone) return;
  for_each_slot(name,
                [&](const Key&, Slot& slot) { slot.is_saved |= slot.call == result.result.call; });
}

void Copies::report(StoreId registrar, const Key& key, const Slot& slot) {
  post_.send(registrar, key.first,
             Holding{.segment = key.second,
                     .is_sure = slot.is_sure(),
                     .is_doubted = slot.is_doubted,
                     .is_first = slot.is_first,
                     .is_saved = slot.is_saved,
                     .settled = slot.settled,
                     .size = slot.settled_size(),
                     .drafted = slot.has_whole_draft() ? slot.drafted : 0,
                     .draft_size = slot.draft ? slot.draft->size() : 0,
                     .reach = slot.reach,
                     .unwritten = slot.unwritten,
                     .listing = slot.listing,
                     .next = slot.next});
}

// What it reports must stay true, though a registrar that has been expelled may go on with its
// save.
void Copies::report_all(const Duty& duty) {
  for_each_slot(duty.name, [&](const Key& key, Slot& slot) {
    if (!slot.has_whole_draft()) keep_only(slot, slot.settled);
    slot.call = 0;
    report(duty.registrar, key, slot);
  });
  answer(duty, Outcome::kDone);
}

void Copies::erase_if_empty(const Key& key) {
  const auto found = slots_.find(key);
  if (found == slots_.end()) return;
  const Slot& slot = found->second;
  if (slot.settled == 0 && !slot.draft && !slot.unwritten) slots_.erase(found);
}

bool Copies::holds_any() const {
  return std::ranges::any_of(
      slots_, [](const auto& each) { return each.second.settled != 0 || each.second.draft; });
}

// A transfer that needed another copy finds it gone at its next piece.
void Copies::keep_only(Slot& slot, Serial copy) {
  if (slot.settled != copy) recall_loan(slot);
  if (slot.draft && slot.drafted == copy && slot.complete) {
    // A registrar waits for one merge before it orders the next draft from the same base.
    slot.merging = std::move(slot.draft);
    slot.settled = copy;
  }
  slot.draft.reset();
  slot.drafted = slot.call = 0;
  slot.shortage = {};
  if (slot.settled == copy) return;
  slot.merging.reset();
  slot.image = {};
  slot.settled = 0;
}

void Copies::start_draft(Slot& slot, const Order& order) {
  slot.draft.emplace(order.size, order.changes_only != 0 ? &slot.image : nullptr,
                     post_.host.room().is_tight(order.size));
  slot.drafted = order.serial;
  slot.complete = false;
}

Shortage Copies::shortage_of(const Name& name) {
  const bool may_pass = post_.host.room().has_rival(name) || is_disk_in_the_way(name);
  return may_pass ? Shortage::kBesideRivals : Shortage::kLasting;
}

void Copies::empty_draft(const Name& name, Slot& slot) {
  slot.draft = slot.draft->fresh_start();
  slot.shortage = shortage_of(name);
}

void Copies::answer(const Duty& duty, Outcome outcome, bool source_failed) {
  post_.send(
      duty.registrar, duty.name,
      Answer{.serial = duty.order.serial,
             .segment = duty.order.segment,
             .outcome = outcome,
             .source_failed = source_failed,
             .shortage = outcome == Outcome::kNoMemory ? shortage_of(duty.name) : Shortage::kNone,
             .source_shortage = duty.source_shortage});
}

void Copies::machines_changed() {
  for (Outflow& outflow : outflows_) {
    if (!post_.layout.is_prompt(outflow.to)) give_up_turn(outflow);
  }
  outflows_.remove_if([&](const Outflow& outflow) { return post_.failed(outflow.to); });
  end_unwanted_inflows();
  drop_stale_bookings();
  for (auto& [key, slot] : slots_) {
    const auto [term, registrar] = post_.layout.head(key.first);
    if (std::exchange(slot.term, term) == term) continue;
    report(registrar, key, slot);
    unclaimed_.insert(key);
  }
}

bool Copies::busy() const {
  return !settling_.empty() || !captures_.empty() ||
         std::ranges::any_of(outflows_, std::bind_front(&Copies::may_send, this));
}

void Copies::work(Effort& allowance) {
  capture_pieces(allowance);
  while (allowance > 0 && !settling_.empty()) {
    const Duty& duty = settling_.front();
    Slot* slot = find(duty.name, duty.order.segment);
    if (slot != nullptr && slot->merging) {
      if (slot->merging->merge(slot->image, allocate_, allowance)) slot->merging.reset();
      continue;
    }
    if (slot != nullptr && slot->to_free > 0) {
      const auto freed = static_cast<std::int64_t>(post_.host.free_spare());
      slot->to_free = freed == 0 ? 0 : std::max<std::int64_t>(slot->to_free - freed, 0);
      allowance -= kPerBlockFreed;
      continue;
    }
    if (slot != nullptr) slot->hold.reset();
    const Serial held = slot == nullptr ? 0 : slot->settled;
    answer(duty, held == duty.order.keep ? Outcome::kDone : Outcome::kMissing);
    erase_if_empty({duty.name, duty.order.segment});
    settling_.pop_front();
  }
  send_pieces(allowance);
}

}  // namespace tidelock::protocol::checkpoint
