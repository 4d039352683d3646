// How a registrar makes room for the captures of a save that is due, while its ranks compute on.
// Old copies leave their machines by the same moves as in a drain, so there are always two whole
// ones. See journal/small-machines.md.
#include "base/scramble.hpp"
#include "protocol/checkpoint/registrar.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr int kMostTries = 6;
constexpr Time kFirstWait = 1s;

}  // namespace

void Registrar::receive(StoreId from, const Cramped& cramped) {
  if (!leading_ || post_.now < clearing_.not_before) return;
  clearing_.machines = std::max(cramped.machines, 1U);
  const bool is_new = clearing_.cramped.try_emplace(cramped.segment, from).second;
  if (!is_new || !is_clearing() || !behind_.empty()) return;
  full_.insert(from.machine);
  move_away(cramped.segment);
}

// Null unless one can leave that machine.
const Copy* Registrar::copy_in_the_way(std::uint32_t segment, StoreId member) const {
  if (segment >= list_.segments.size()) return nullptr;
  const Copy* found = nullptr;
  for (const Copy& copy : list_.segments[segment].copies) {
    if (!copy.survives(post_) || post_.layout.is_away(copy.store)) return nullptr;
    if (copy.store.machine == member.machine) found = &copy;
  }
  return found;
}

void Registrar::move_away(std::uint32_t segment) {
  const Layout& layout = post_.layout;
  const Copy* leaving = copy_in_the_way(segment, clearing_.cramped.at(segment));
  if (leaving == nullptr) return;
  const Copy& staying = list_.segments[segment].other_than(leaving->store);
  next_.segments[segment].copies = {staying, *leaving};
  const auto partner =
      layout.partner_in_step(name_, staying.store, leaving->store, clearing_.machines, full_);
  if (partner &&
      layout.fitness(staying.store, *partner) >= layout.fitness(staying.store, leaving->store)) {
    order_copy(segment, *leaving, *partner, std::nullopt);
  } else {
    clearing_.lacked_room = true;
  }
}

// Returns whether it has started a round. Where other saves have the room, it waits for them.
bool Registrar::start_clearing() {
  const bool lacked_room = std::exchange(clearing_.lacked_room, false);
  if (lacked_room && !had_rival_) clearing_.tries = kMostTries;
  std::erase_if(clearing_.cramped, [&](const auto& each) {
    const auto [segment, member] = each;
    if (clearing_.tries < kMostTries && copy_in_the_way(segment, member) != nullptr) return false;
    post_.send(member, name_, Cleared{});
    return true;
  });
  if (clearing_.cramped.empty()) return false;
  if (lacked_room) {
    const std::uint64_t longest = kFirstWait.count() << clearing_.tries;
    clearing_.not_before = post_.now + Time(scramble(hash_of(name_) + round_) % longest);
    clearing_.cramped.clear();
    return false;
  }
  start_round(Phase::kRepairing);
  clearing_.round = round_;
  ++clearing_.tries;
  next_ = list_;
  sure_ = holders();
  is_homing_ = had_rival_ = false;
  full_.clear();
  for (const auto& [segment, member] : clearing_.cramped) full_.insert(member.machine);
  for (const auto& [segment, member] : clearing_.cramped) move_away(segment);
  review_at_ = post_.now;
  return true;
}

void Registrar::note_refused_move(StoreId store, const Answer& answer) {
  had_rival_ |= answer.shortage == Shortage::kBesideRivals;
  full_.insert(store.machine);
  next_.segments[answer.segment].copies[1] = {};
  if (behind_.empty()) move_away(answer.segment);
}

// No call waits for it that would make it needless, and neither does a repair.
void Registrar::give_clearing_up() {
  if (!is_clearing()) return;
  const auto is_urgent = [&](CallId id) {
    const auto call = calls_.find(id);
    return call != calls_.end() && call->second.task != Task::kRead &&
           call->second.task != Task::kSync;
  };
  if (list_.surviving(post_) == 2 && std::ranges::none_of(queue_, is_urgent)) return;
  clearing_.cramped.clear();
  stop_serving();
}

}  // namespace tidelock::protocol::checkpoint
