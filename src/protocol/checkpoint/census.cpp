// How a registrar makes a list again, if every store that had it has failed. It asks all stores
// what they hold. A copy may be of a checkpoint that has been replaced, so an edition counts only
// on one of two proofs:
//
// - It has a witness: a segment whose holders are all there, and sure of it. No save or drop is
//   committed while the last save has a witness.
// - Each segment has a holder that is sure of it, and no recorder has a Notice against it, or can
//   have had one. No living holder's copy leaves the list until it is in doubt, or that is
//   recorded.
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Found = std::map<std::pair<StoreId, std::uint32_t>, Holding>;

bool is_witness(const Found& found, StoreId store, const Holding& own) {
  if (own.listing.other_copy == 0) return true;
  const auto other = found.find({own.listing.other, own.segment});
  return other != found.end() && other->second.is_sure != 0 &&
         other->second.settled == own.listing.other_copy && other->second.listing.other == store &&
         other->second.listing.other_copy == own.settled;
}

Listing last_proved(const Found& found, const Layout& layout, Serial doubted) {
  Listing last;
  std::map<Serial, std::set<std::uint32_t>> unopposed;  // segments, by edition
  for (const auto& [holder, holding] : found) {
    const Listing& its = holding.listing;
    if (holding.is_sure == 0 || holding.settled == 0 || its.edition <= last.edition) continue;
    if (its.edition > doubted && layout.has_every_record_since(its.as_of))
      unopposed[its.edition].insert(holding.segment);
    if (unopposed[its.edition].size() == its.segments || is_witness(found, holder.first, holding))
      last = its;
  }
  return last;
}

// Blank unless that edition has a copy of every segment.
CopyList list_of(const Found& found, const Listing& last) {
  if (last.segments > found.size()) return {};
  CopyList list{.segments = std::vector<Segment>(last.segments),
                .step = last.step,
                .save = last.save,
                .edition = last.edition};
  for (const auto& [holder, holding] : found) {
    if (holding.settled == 0 || holding.listing.edition != last.edition ||
        holding.segment >= last.segments)
      continue;
    auto& [size, copies] = list.segments[holding.segment];
    size = holding.size;
    if (copies[0].serial == 0) copies[0] = {holding.settled, holder.first};
    if (copies[0].store.machine != holder.first.machine)
      copies[1] = {holding.settled, holder.first};
  }
  const auto is_held = [](const Segment& segment) { return segment.copies[0].serial != 0; };
  return std::ranges::all_of(list.segments, is_held) ? list : CopyList{};
}

}  // namespace

// For a save. A holder that has been told to begin it is in doubt already. One answer is enough.
void Registrar::cast_doubt() {
  for (std::uint32_t i = 0; i < list_.segments.size(); ++i) {
    const auto is_no_witness = [&](const Copy& copy) {
      return copy.serial != 0 && (post_.failed(copy.store) || awaited_.contains({copy.store, i}));
    };
    if (std::ranges::any_of(list_.segments[i].copies, is_no_witness)) continue;
    for (const Copy& copy : list_.segments[i].copies) {
      if (copy.serial != 0) order(copy.store, {.verb = Order::Verb::kDoubt, .segment = i});
    }
  }
}

// Before `next_` is committed. Returns whether that must wait.
bool Registrar::doubt_the_rest() {
  std::erase_if(sure_, [&](const Holder& each) {
    return post_.failed(each.first) || (phase_ == Phase::kRepairing &&
                                        next_.segments[each.second].copy_at(each.first) != nullptr);
  });
  if (sure_.empty()) return false;
  for (const auto& [store, segment] : sure_) {
    if (post_.layout.is_prompt(store))
      order(store, {.verb = Order::Verb::kDoubt, .segment = segment, .is_optional = 1});
  }
  if (awaited_.empty()) {
    sure_.clear();
    record(list_.edition);
  }
  return true;
}

// Such a store was never given the list.
bool Registrar::is_beyond_reach(const Holding& holding) const {
  return std::ranges::count(post_.layout.within(name_, {holding.reach, kMostMachines}),
                            post_.self) == 0;
}

void Registrar::receive(StoreId from, const Holding& holding) {
  if (!leading_) return;
  unsettled_.emplace(from, holding.segment);
  note_trace(from, holding);
}

// Of a checkpoint that this store may have no list of.
void Registrar::note_trace(StoreId from, const Holding& holding) {
  const Holder holder{from, holding.segment};
  if (!list_.segments.empty() || !drops_.empty() || phase_ == Phase::kDropping ||
      dropped_.contains(holder)) {
    return;
  }
  if (!has_list() && !has_had_census_ && (phase_ == Phase::kCensus || is_beyond_reach(holding))) {
    found_[holder] = holding;
  } else {
    note_lost(holding);
  }
}

// A call may come ahead of every Holding. Even a save must find the last one, to put it in doubt.
bool Registrar::needs_census() const {
  if (has_list() || has_had_census_) return false;
  return !found_.empty() || (!calls_.empty() && post_.layout.may_have_lost_list(name_));
}

void Registrar::start_census() {
  start_round(Phase::kCensus);
  for (auto& [holder, holding] : found_) holding.listing = {};  // unless it is reported again
  for (const StoreId store : post_.layout.all_stores())
    order(store, {.verb = Order::Verb::kReport});
}

void Registrar::finish_census() {
  has_had_census_ = true;
  phase_ = Phase::kIdle;
  const Found found = std::exchange(found_, {});
  CopyList list = list_of(found, last_proved(found, post_.layout, doubted_));
  if (list.blank()) {
    for (const auto& [holder, holding] : found) note_lost(holding);
    return;
  }
  list.saved_at = post_.now;
  commit(std::move(list));
  review_at_ = post_.now;
}

void Registrar::note_lost(const Holding& holding) {
  // Beyond the list's reach, this store cannot tell whether even a draft had been committed.
  const SaveId missed = is_beyond_reach(holding) ? holding.unwritten : SaveId{};
  if (missed <= list_.save && (holding.settled == 0 || list_.lost)) return;
  commit({.step = -1, .saved_at = post_.now, .lost = true, .save = missed});
  announce(0);
}

}  // namespace tidelock::protocol::checkpoint
