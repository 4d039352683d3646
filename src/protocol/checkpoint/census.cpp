// How a registrar makes a list again, if every store that had it has failed. It asks all stores
// what they hold. A copy may be of a checkpoint that has been replaced, so an edition counts only
// on one of three proofs:
//
// - It has a witness: a segment whose holders are all there, and sure of it. No save or drop is
//   committed while the last save has a witness.
// - One holder is sure of it, each segment has one that is not in doubt, and no recorder has a
// Notice
//   against it, or can have had one. No living holder's copy leaves the list until it is in doubt,
//   or has the whole draft of the next save, or that is recorded.
// - It is unfinished: see is_unfinished().
//
// A machine that is aside may be passed over with no Notice, so what it was told before it had
// returned counts as in doubt.
//
// Each rests only on what is found, so a later census, which finds less, proves nothing more.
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

Listing last_settled(const Found& found, const Layout& layout, Serial doubted) {
  std::map<Serial, std::set<std::uint32_t>> unopposed;  // segments, by edition
  const auto is_unopposed = [&](const Holding& each) {
    return each.settled != 0 && each.is_doubted == 0 && each.listing.edition > doubted &&
           layout.has_every_record_since(each.listing.as_of);
  };
  for (const auto& [holder, holding] : found) {
    if (is_unopposed(holding)) unopposed[holding.listing.edition].insert(holding.segment);
  }
  Listing last;
  for (const auto& [holder, holding] : found) {
    const Listing& its = holding.listing;
    if (holding.is_sure == 0 || holding.settled == 0 || its.edition <= last.edition) continue;
    if ((is_unopposed(holding) && unopposed[its.edition].size() == its.segments) ||
        is_witness(found, holder.first, holding)) {
      last = its;
    }
  }
  return last;
}

// Whether no call has been served since that save, and nobody has been told that it changed
// nothing. Either waits until the listed holders have settled. So it takes one that has not, and
// that is listed if the save was given up, and one that is listed if it was committed.
bool is_unfinished(const Found& found, const Layout& layout, Serial doubted, Serial edition) {
  const bool has_passed_over = doubted != 0 && doubted + 1 >= edition;  // see Notice
  bool if_given_up = false;
  bool if_committed = false;
  for (const auto& [holder, holding] : found) {
    if_given_up |= holding.settled != 0 && holding.listing.edition == edition;  // it was not
    const Listing& next = holding.next;
    if (next.edition != edition) continue;
    if_given_up |= holding.settled != 0 || holding.is_saved != 0;
    if (if_committed || holding.drafted == 0 || holding.is_doubted != 0) continue;
    if_committed =
        holding.is_first != 0 || (!has_passed_over && layout.has_every_record_since(next.as_of));
  }
  return if_given_up && if_committed;
}

// Blank unless that edition has a copy of every segment.
CopyList list_of(const Found& found, const Listing& last) {
  if (last.segments > found.size()) return {};
  CopyList list{.segments = std::vector<Segment>(last.segments),
                .step = last.step,
                .save = last.save,
                .edition = last.edition};
  for (const auto& [holder, holding] : found) {
    const bool is_draft = holding.next.edition == last.edition;
    const Copy copy{is_draft ? holding.drafted : holding.settled, holder.first};
    if (copy.serial == 0 || (!is_draft && holding.listing.edition != last.edition) ||
        holding.segment >= last.segments)
      continue;
    auto& [size, copies] = list.segments[holding.segment];
    size = is_draft ? holding.draft_size : holding.size;
    if (copies[0].serial == 0) copies[0] = copy;
    if (copies[0].store.machine != copy.store.machine) copies[1] = copy;
  }
  const auto is_held = [](const Segment& segment) { return segment.copies[0].serial != 0; };
  return std::ranges::all_of(list.segments, is_held) ? list : CopyList{};
}

CopyList proved_list(const Found& found, const Layout& layout, Serial doubted) {
  CopyList list = list_of(found, last_settled(found, layout, doubted));
  Listing latest;
  for (const auto& [holder, holding] : found) {
    if (holding.next.edition > latest.edition) latest = holding.next;
  }
  if (list.blank() && is_unfinished(found, layout, doubted, latest.edition))
    return list_of(found, latest);
  return list;
}

}  // namespace

bool Registrar::may_be_witness(std::uint32_t segment) const {
  return segment < list_.segments.size() &&
         std::ranges::all_of(list_.segments[segment].copies, [&](const Copy& copy) {
           return copy.serial == 0 || sure_.contains({copy.store, segment});
         });
}

// Before `next_` is committed. Returns whether that must wait.
bool Registrar::doubt_the_rest() {
  std::erase_if(sure_, [&](const Holder& each) {
    return !may_keep_list(each.first) ||
           (phase_ == Phase::kRepairing &&
            next_.segments[each.second].copy_at(each.first) != nullptr);
  });
  if (sure_.empty()) return false;
  const bool is_save = phase_ == Phase::kSaving;
  for (const auto& [store, segment] : sure_) {
    // One answer of a witness is enough.
    const bool is_needed = is_save && listed(store, segment) != 0 && may_be_witness(segment);
    if (is_needed || post_.layout.is_prompt(store))
      order(store, {.verb = Order::Verb::kDoubt, .segment = segment, .is_optional = !is_needed});
  }
  if (awaited_.empty()) {
    sure_.clear();
    record(is_save ? next_.edition - 1 : list_.edition);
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
  const auto told_at =
      std::max(holding.listing.as_of.seat_changes, holding.next.as_of.seat_changes);
  if (!post_.layout.was_aside_since(from, told_at)) return note_trace(from, holding);
  // It may have missed a drop, and then nothing is lost.
  if (phase_ != Phase::kCensus && !is_beyond_reach(holding)) return;
  Holding doubtful = holding;
  doubtful.is_sure = 0;
  doubtful.is_doubted = 1;
  doubtful.next = {};
  note_trace(from, doubtful);
}

// Of a checkpoint that this store may have no list of.
void Registrar::note_trace(StoreId from, const Holding& holding) {
  const Holder holder{from, holding.segment};
  if (!list_.segments.empty() || !drops_.empty() || phase_ == Phase::kDropping ||
      phase_ == Phase::kRelisting || dropped_.contains(holder)) {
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
  return !found_.empty() || (!calls_.empty() && post_.layout.may_lack_list(name_));
}

void Registrar::start_census() {
  start_round(Phase::kCensus);
  for (auto& [holder, holding] : found_)
    holding.listing = holding.next = {};  // unless it is reported again
  for (const StoreId store : post_.layout.all_stores())
    order(store, {.verb = Order::Verb::kReport});
}

// A holder that is left out must not vouch for anything at a later census.
void Registrar::weigh_census() {
  has_had_census_ = true;
  start_round(Phase::kRelisting);
  next_ = proved_list(found_, post_.layout, doubted_);
  if (next_.blank()) return;
  for (const auto& [holder, holding] : found_) {
    const auto [store, i] = holder;
    if (i != Holding::kNoSegment &&
        (i >= next_.segments.size() || next_.segments[i].copy_at(store) == nullptr))
      order(store, {.verb = Order::Verb::kDoubt, .segment = i});
  }
}

void Registrar::finish_census() {
  phase_ = Phase::kIdle;
  if (next_.blank()) {
    for (const auto& [holder, holding] : std::exchange(found_, {})) note_lost(holding);
    return;
  }
  next_.saved_at = post_.now;
  commit(std::exchange(next_, {}));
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
