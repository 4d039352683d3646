// How a store gets room for its rank's offered save before that begins, and keeps room for those of
// others. See clearing.cpp for the registrar's part.
#include "protocol/checkpoint/copies.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

constexpr Time kBookedFor = 180s;  // in case the save never comes

}  // namespace

std::shared_ptr<void> Copies::home_for(std::int64_t size) {
  if (!post_.host.room().is_large(size)) return nullptr;
  std::shared_ptr<void> home = home_.lock();
  if (!home) home_ = home = post_.host.room().house();
  return home;
}

// Returns false while the rank had better compute on. One whose last copy is to leave claims
// nothing meanwhile, or it would crowd out those that do fit.
bool Copies::make_room(const wire::CheckpointCall& turn, const Window& window) {
  turn_ = {};
  rank_bytes_ = turn.offer.resident;
  Room& room = post_.host.room();
  if (!window.memory || !room.is_large(window.size)) return true;
  Plea& plea = pleas_[turn.name];
  if (!plea.is_cramped || plea.is_cleared) {
    Capture trial{.name = turn.name};
    prepare(trial, turn.member, window.size);
    Effort unmetered = 0;
    plea.need = {estimate(*trial.draft, *window.memory, unmetered), window.size, rank_bytes_};
    turn_ = {turn.name,
             room.claim(turn.name, plea.need.bytes, {window.size, rank_bytes_, !plea.is_cramped}),
             trial.home};
    const bool is_frugal = trial.draft->is_frugal();
    if (turn_.claim && !is_frugal) return true;
    if (!turn_.claim && !std::exchange(plea.is_cramped, true)) {
      plea.is_cleared = false;
      plea.need.bytes = estimate(Draft(window.size, nullptr, is_frugal), *window.memory, unmetered);
    }
  }
  post_.send(post_.registrar(turn.name), turn.name,
             Due{turn.member, static_cast<std::uint32_t>(turn.offer.machines), plea.is_cramped,
                 !plea.is_cleared, plea.need});
  return plea.is_cleared;
}

void Copies::receive(StoreId /*from*/, const Name& name, const Cleared& /*cleared*/) {
  if (const auto plea = pleas_.find(name); plea != pleas_.end()) plea->second.is_cleared = true;
}

void Copies::rank_ended() {
  turn_ = {};
  pleas_.clear();
  rank_bytes_ = 0;
}

void Copies::receive(StoreId from, const Name& name, const Book& book) {
  const Key key{name, book.segment};
  const auto [bytes, size, rank_bytes] = book.need;
  bookings_.erase(key);
  if (!is_size(bytes) || !is_size(size) || !is_size(rank_bytes) || size == 0) return;
  const auto claim = post_.host.room().claim(name, bytes, {size, rank_bytes, book.is_modest != 0});
  if (claim) bookings_[key] = {claim, post_.term(name), post_.now + kBookedFor};
  post_.send(from, name, Booked{key.second, claim ? Shortage::kNone : shortage_of(name)});
}

std::shared_ptr<Claim> Copies::take_booking(const Key& key) {
  const auto booking = bookings_.extract(key);
  return booking ? booking.mapped().claim : nullptr;
}

void Copies::drop_stale_bookings() {
  std::erase_if(bookings_, [&](const auto& each) {
    return each.second.until <= post_.now || each.second.term != post_.term(each.first.first);
  });
}

}  // namespace tidelock::protocol::checkpoint
