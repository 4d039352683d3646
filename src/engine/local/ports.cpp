#include "engine/local/ports.hpp"

#include <set>

namespace tidelock::engine {
namespace {

void add_traffic(wire::Traffic<std::uint64_t>& sum, const RankPort& port) {
  sum.messages += port.traffic().messages.get();
  sum.message_bytes += port.traffic().message_bytes.get();
  sum.collectives += port.traffic().collectives.get();
}

}  // namespace

Ports::Ports(const Directory& directory, MachineId self, Arena& arena)
    : directory_(directory),
      self_(self),
      arena_(arena),
      by_rank_(directory.ranks()),
      slots_(directory.machine(self).slots) {
  for (const Rank rank : directory.ranks_of(kFirstWorld, self)) open(rank);
}

void Ports::open(Rank rank) {
  Mapping mailbox = arena_.open_mailbox(directory_, rank);
  const std::lock_guard lock(mutex_);
  RankPort& port = ports_.emplace_back(rank, std::move(mailbox), arena_.mailbox_of(rank));
  by_rank_[rank] = &port;
  Slot& slot = slots_[number_of(slot_of(rank))];
  slot.rank = rank;
  slot.port = &port;
}

void Ports::add_ranks() {
  by_rank_.skip_to(directory_.skipped_to());
  const auto first = static_cast<Rank>(by_rank_.size());
  arena_.add_ranks(directory_);
  by_rank_.grow_to(directory_.ranks_to_come());
  for (Rank rank = first; rank < by_rank_.size(); ++rank) {
    try {
      if (directory_.machine_of(rank) == self_) open(rank);
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): it is not started then
    }
  }
}

std::vector<Rank> Ports::dying_ranks() const {
  std::vector<Rank> dying;
  if (!arena_.page().allows_outside_news) return dying;
  for (const Slot& slot : slots_) {
    RankPort* port = slot.port.load(std::memory_order_acquire);
    if (port != nullptr && port->is_dying()) dying.push_back(port->rank());
  }
  return dying;
}

void Ports::rank_ended(Rank rank) {
  if (RankPort* port = find(rank)) port->stop_watching();
  ended_.push_back(rank);
}

bool Ports::hide_ended() {
  if (ended_.empty()) return false;
  const std::lock_guard lock(mutex_);
  std::set<Rank> unread;
  for (const RankPort& port : ports_) port.add_unread_senders(unread);
  std::erase_if(ended_, [&](Rank rank) {
    if (unread.contains(rank)) return false;
    if (RankPort* port = by_rank_[rank].exchange(nullptr)) {
      add_traffic(hidden_traffic_, *port);
      slots_[number_of(slot_of(rank))].port.compare_exchange_strong(port, nullptr);
      hidden_.splice(hidden_.end(), ports_, std::ranges::find(ports_, rank, &RankPort::rank));
    }
    return true;
  });
  return !hidden_.empty();
}

// Late writes have brought back a few pages of the slot's mailbox before, so that goes again.
void Ports::free_hidden() {
  for (; !hidden_.empty(); hidden_.pop_front()) {
    const RankPort& port = hidden_.front();
    Slot& slot = slots_[number_of(slot_of(port.rank()))];
    if (const auto last = std::exchange(slot.last_freed, std::pair(port.rank(), port.offset())))
      arena_.retire_mailbox(last->first, last->second);
    arena_.scrap_mailbox(port.offset());
  }
}

bool Ports::has_ports(Rank first, Rank end) {
  const auto is_theirs = [&](const RankPort& each) {
    return each.rank() >= first && each.rank() < end;
  };
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(ports_, is_theirs) || std::ranges::any_of(hidden_, is_theirs);
}

void Ports::erase_ranks(const Erasure& erased) {
  by_rank_.erase(erased);
  arena_.erase_ranks(erased);
}

wire::Traffic<std::uint64_t> Ports::traffic() {
  const std::lock_guard lock(mutex_);
  wire::Traffic<std::uint64_t> sum = hidden_traffic_;
  for (const RankPort& port : ports_) add_traffic(sum, port);
  return sum;
}

}  // namespace tidelock::engine
