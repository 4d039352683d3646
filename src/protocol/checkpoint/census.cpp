// How a registrar makes a list again, if every store that had it has failed. It asks all stores
// what they hold. A copy may be of a checkpoint that has been replaced, so an edition counts only
// if it has a witness: a segment whose holders are all there, and sure of it. No save is committed
// while the last has a witness.
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using Found = std::map<std::pair<StoreId, std::uint32_t>, Holding>;

bool is_witness(const Found& found, StoreId store, const Holding& own) {
  if (own.is_sure == 0 || own.settled == 0) return false;
  if (own.listing.other_copy == 0) return true;
  const auto other = found.find({own.listing.other, own.segment});
  return other != found.end() && other->second.is_sure != 0 &&
         other->second.settled == own.listing.other_copy && other->second.listing.other == store &&
         other->second.listing.other_copy == own.settled;
}

// Blank unless an edition has a witness, and a copy of every segment.
CopyList list_of(const Found& found) {
  Listing last;
  for (const auto& [holder, holding] : found) {
    if (holding.listing.edition > last.edition && is_witness(found, holder.first, holding))
      last = holding.listing;
  }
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

// Such a store was never given the list.
bool Registrar::is_beyond_reach(const Holding& holding) const {
  return std::ranges::count(post_.layout.within(name_, {holding.reach, kMostMachines}),
                            post_.self) == 0;
}

void Registrar::receive(StoreId from, const Holding& holding) {
  if (!leading_) return;
  const Holder holder{from, holding.segment};
  unsettled_.insert(holder);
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
  CopyList list = list_of(found);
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
