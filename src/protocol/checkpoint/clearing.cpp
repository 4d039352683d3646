// How a registrar makes room for a save that is due, while its ranks compute on. It books room for
// the second copies, and then clears the members' machines of old copies that are in the way. Those
// leave by the same moves as in a drain, so there are always two whole ones. If it cannot have all
// the room, it gives back what it has before many bytes have moved. See journal/small-machines.md.
#include "base/scramble.hpp"
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

// After about five minutes, the save goes ahead as one that blocks.
constexpr int kMostTries = 40;
constexpr Time kFirstWait = 2s;
constexpr int kMostDoublings = 3;

}  // namespace

void Registrar::receive(StoreId from, const Due& due) {
  if (!leading_ || phase_ == Phase::kSaving || post_.now < clearing_.not_before) return;
  Pleader& member = clearing_.members[due.segment];
  const bool is_newly_cramped = due.is_cramped > member.due.is_cramped;
  member.store = from;
  member.due = due;
  if (!member.partner || is_newly_cramped) book(due.segment);
}

void Registrar::book(std::uint32_t segment) {
  const Layout& layout = post_.layout;
  Pleader& member = clearing_.members.at(segment);
  if (member.partner && !post_.failed(*member.partner))
    post_.send(*member.partner, name_, Book{segment});
  member.is_booked = false;
  member.partner = layout.partner_in_step(name_, member.store, member.store,
                                          std::max(member.due.machines, 1U), clearing_.full);
  if (member.partner && layout.is_fittest(member.store, *member.partner)) {
    post_.send(*member.partner, name_, Book{segment, clearing_.is_modest, member.due.need});
  } else {
    member.partner.reset();
    clearing_.lacked_room = true;
  }
}

void Registrar::receive(StoreId from, const Booked& booked) {
  const auto found = clearing_.members.find(booked.segment);
  if (found == clearing_.members.end() || found->second.partner != from) return;
  found->second.is_booked = booked.shortage == Shortage::kNone;
  if (found->second.is_booked) return;
  found->second.partner.reset();
  clearing_.had_rival |= booked.shortage == Shortage::kBesideRivals;
  clearing_.full.insert(from.machine);
  if (phase_ != Phase::kSaving) book(booked.segment);
}

std::optional<StoreId> Registrar::booked_partner(std::uint32_t segment, StoreId first) const {
  const auto found = clearing_.members.find(segment);
  if (found == clearing_.members.end() || !found->second.is_booked) return std::nullopt;
  return post_.layout.is_fittest(first, *found->second.partner) ? found->second.partner
                                                                : std::nullopt;
}

void Registrar::cancel_bookings() {
  for (const auto& [segment, member] : clearing_.members) {
    if (member.partner && !post_.failed(*member.partner))
      post_.send(*member.partner, name_, Book{segment});
  }
  clearing_ = {.tries = clearing_.tries, .not_before = clearing_.not_before};
}

// Null unless its member is cramped, and one can leave that machine.
const Copy* Registrar::copy_in_the_way(std::uint32_t segment) const {
  const Pleader& member = clearing_.members.at(segment);
  if (segment >= list_.segments.size() || member.due.is_cramped == 0) return nullptr;
  const Copy* found = nullptr;
  for (const Copy& copy : list_.segments[segment].copies) {
    if (!copy.survives(post_) || post_.layout.is_away(copy.store)) return nullptr;
    if (copy.store.machine == member.store.machine) found = &copy;
  }
  return found;
}

void Registrar::move_away(std::uint32_t segment) {
  const Layout& layout = post_.layout;
  const Copy* leaving = copy_in_the_way(segment);
  if (leaving == nullptr) return;
  const Copy& staying = list_.segments[segment].other_than(leaving->store);
  next_.segments[segment].copies = {staying, *leaving};
  const auto partner = layout.partner_in_step(
      name_, staying.store, leaving->store,
      std::max(clearing_.members.at(segment).due.machines, 1U), clearing_.full);
  if (partner &&
      layout.fitness(staying.store, *partner) >= layout.fitness(staying.store, leaving->store)) {
    order_copy(segment, *leaving, *partner, std::nullopt);
  } else {
    clearing_.lacked_room = true;
  }
}

// Returns whether it has started a round. Where other saves have the room, it waits for them.
// Where there are none, it asks again for the room that is kept for captures.
bool Registrar::start_clearing() {
  std::map<std::uint32_t, Pleader>& members = clearing_.members;
  for (const auto& [segment, member] : members) {
    if (member.partner && !post_.layout.is_prompt(*member.partner)) book(segment);
  }
  if (clearing_.lacked_room && !clearing_.had_rival && clearing_.is_modest) {
    cancel_bookings();
    clearing_.is_modest = false;
    return false;
  }
  if (clearing_.lacked_room) {
    clearing_.tries = clearing_.had_rival ? clearing_.tries + 1 : kMostTries;
    if (clearing_.tries < kMostTries) {
      const std::uint64_t longest = kFirstWait.count()
                                    << std::min(clearing_.tries - 1, kMostDoublings);
      clearing_.not_before =
          post_.now + Time(scramble(hash_of(name_) + post_.now.count()) % longest);
      cancel_bookings();
      return false;
    }
  }
  const bool goes_on = clearing_.tries < kMostTries;
  const auto is_booked = [](const auto& each) { return each.second.is_booked; };
  const auto must_move = [&](const auto& each) { return copy_in_the_way(each.first) != nullptr; };
  if (goes_on && !std::ranges::all_of(members, is_booked)) return false;
  if (!goes_on || std::ranges::none_of(members, must_move)) {
    for (auto& [segment, member] : members) {
      if (std::exchange(member.due.is_waiting, 0) != 0) post_.send(member.store, name_, Cleared{});
    }
    return false;
  }
  start_round(Phase::kRepairing);
  clearing_.round = round_;
  ++clearing_.tries;
  next_ = list_;
  sure_ = holders();
  is_homing_ = false;
  for (const auto& [segment, member] : members) clearing_.full.insert(member.store.machine);
  for (const auto& [segment, member] : members) move_away(segment);
  review_at_ = post_.now;
  return true;
}

void Registrar::note_refused_move(StoreId store, const Answer& answer) {
  clearing_.had_rival |= answer.shortage == Shortage::kBesideRivals;
  clearing_.full.insert(store.machine);
  next_.segments[answer.segment].copies[1] = {};
  if (behind_.empty()) move_away(answer.segment);
}

// No call waits for moves that it would make needless, and neither does a repair.
void Registrar::give_clearing_up() {
  if (!is_clearing()) return;
  const auto is_urgent = [&](CallId id) {
    return calls_.contains(id) && ends_clearing(calls_.at(id).task);
  };
  if (clearing_.lacked_room || list_.surviving(post_) < 2 || std::ranges::any_of(queue_, is_urgent))
    stop_serving();
}

}  // namespace tidelock::protocol::checkpoint
