#include "mpi/port/local_rings.hpp"

#include <map>

#include "base/invariant.hpp"
#include "base/prefetch.hpp"
#include "mpi/port/by_rank.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/send_pool.hpp"

namespace tidelock::mpi::port {
namespace local_rings {
namespace {

using wire::Cell;
using wire::LocalRing;
using wire::Mailbox;

static_assert(kLongestInLocalRing <= SendPoolSpace::kBlockBytes);
constexpr std::uint32_t kInCell = ~std::uint32_t{0};

// Another rank of this machine, or this one.
struct Neighbour {
  explicit Neighbour(Rank id) : rank(id), mailbox_start(port::mailbox_start(rank)) {
    if (mailbox_start == 0) return;
    try {
      mapping = Mapping(channel.arena, mailbox_start, sizeof(Mailbox));
    } catch (const std::system_error&) {
      return;  // messages to it make detours
    }
  }
  Mailbox* mailbox() const { return mapping.as<Mailbox>(); }

  Rank rank;
  std::uint64_t mailbox_start;
  Mapping mapping;
  bool is_listed = false;

  // Of the messages to it.
  bool has_claimed = false;
  LocalRing* local_ring = nullptr;  // null if none was left
  std::uint32_t sent = 0;
  std::uint32_t taken = 0;
  std::uint64_t detours = 0;
  bool on_detour = false;
  std::array<std::uint32_t, LocalRing::kCells> places{};  // in the send pool, or kInCell
};

struct Incoming {
  std::atomic<std::uint32_t> taken;
  std::uint32_t seen;
  Neighbour* sender;
};

auto& neighbours = *new ByRank<Neighbour>;
auto& receivers = *new std::vector<Neighbour*>;  // those with a local ring
auto& latest = *new std::map<SlotId, Rank>;      // of the neighbours, in each slot
auto& replaced = *new std::vector<Rank>;         // the others, which have therefore ended
auto& send_pool = *new SendPoolSpace;
std::array<Incoming, Mailbox::kLocalRings> incoming;
Neighbour* writing = nullptr;
std::size_t writing_bytes = 0;

[[gnu::noinline]] void list_by_slot(Neighbour& found) {
  found.is_listed = true;
  const auto [place, is_first] = latest.try_emplace(slot_of(found.rank), found.rank);
  if (is_first) return;
  replaced.push_back(std::min(place->second, found.rank));
  place->second = std::max(place->second, found.rank);
}

Neighbour& neighbour(Rank rank) {
  Neighbour& found = neighbours.get(rank, rank);
  if (!found.is_listed) [[unlikely]] {
    list_by_slot(found);
  }
  return found;
}

std::size_t local_rings_claimed() {
  return std::min<std::size_t>(channel.mailbox->local_rings_claimed.load(), Mailbox::kLocalRings);
}

LocalRing* claim_in(Mailbox& mailbox) {
  const std::size_t claimed =
      ranks_so_far() > world_size() ? mailbox.local_rings_claimed.load() : 0;
  for (std::size_t i = 0; i < std::min(claimed, Mailbox::kLocalRings); ++i) {
    LocalRing& ring = mailbox.local_rings[i];
    Rank vacated = LocalRing::kVacated;
    if (ring.sender.compare_exchange_strong(vacated, channel.rank + 1)) return &ring;
  }
  const std::size_t number = mailbox.local_rings_claimed.fetch_add(1);
  if (number >= Mailbox::kLocalRings) return nullptr;
  mailbox.local_rings[number].sender.store(channel.rank + 1);
  return &mailbox.local_rings[number];
}

void claim(Neighbour& to) {
  to.has_claimed = true;
  if (to.mailbox() == nullptr) return;
  to.local_ring = claim_in(*to.mailbox());
  if (to.local_ring != nullptr) receivers.push_back(&to);
}

void release_up_to(Neighbour& to, std::uint32_t taken) {
  for (; to.taken != taken; ++to.taken) {
    const std::uint32_t place = to.places[to.taken % LocalRing::kCells];
    if (place != kInCell) send_pool.release(place);
  }
}

// The mailbox of a rank that has ended turns to zeros.
void release_taken(Neighbour& to) {
  if (to.taken == to.sent) return;
  const std::uint32_t taken = failed(to.rank) ? to.sent : to.local_ring->taken.load();
  release_up_to(to, taken - to.taken > to.sent - to.taken ? to.sent : taken);
}

void tidy_send_pool() {
  for (Neighbour* to : receivers) release_taken(*to);
}

std::byte* find_space(Neighbour& to, std::size_t bytes) {
  if (bytes > kLongestInLocalRing ||
      (to.on_detour && to.local_ring->detours.load() != to.detours)) {
    return nullptr;
  }
  if (to.sent - to.taken == LocalRing::kCells) release_taken(to);
  if (to.sent - to.taken == LocalRing::kCells) return nullptr;
  const std::size_t index = to.sent % LocalRing::kCells;
  const auto place = bytes <= Cell::kLongest ? kInCell : send_pool.take(bytes, tidy_send_pool);
  if (!place) return nullptr;
  to.places[index] = *place;
  return *place == kInCell ? to.local_ring->cells[index].body
                           : channel.mailbox->send_pool.bytes + *place;
}

// The cell of the message that follows `before` others, if that has come.
const Cell* arrived(std::size_t local_ring, std::uint32_t before) {
  const Cell& cell = channel.mailbox->local_rings[local_ring].cells[before % LocalRing::kCells];
  return cell.number.load(std::memory_order_acquire) == before + 1 ? &cell : nullptr;
}

// Notes what has come, and starts to fetch the first body, so that those cache misses overlap.
void survey(std::size_t local_ring) {
  Incoming& in = incoming[local_ring];
  const Cell* first = arrived(local_ring, in.seen);
  if (first == nullptr) return;
  if (in.sender == nullptr)
    in.sender = &neighbour(channel.mailbox->local_rings[local_ring].sender.load() - 1);
  if (first->bytes > Cell::kLongest && in.sender->mailbox() != nullptr) {
    prefetch({in.sender->mailbox()->send_pool.bytes + first->place, first->bytes});
  }
  while (arrived(local_ring, ++in.seen) != nullptr) continue;
}

Bytes body_of(const Cell& cell, const Neighbour& sender) {
  if (cell.bytes <= Cell::kLongest) return {cell.body, cell.bytes};
  if (sender.mailbox() != nullptr)
    return {sender.mailbox()->send_pool.bytes + cell.place, cell.bytes};
  alignas(8) static std::array<std::byte, kLongestInLocalRing> copy;
  const auto at =
      static_cast<off_t>(sender.mailbox_start + offsetof(Mailbox, send_pool) + cell.place);
  invariant(pread(channel.arena, copy.data(), cell.bytes, at) == cell.bytes, "the arena is whole");
  return {copy.data(), cell.bytes};
}

// Gives up what was kept for a neighbour that has ended, unless a message of its is unread.
bool forget(Rank rank) {
  for (std::size_t i = 0; i < local_rings_claimed(); ++i) {
    LocalRing& ring = channel.mailbox->local_rings[i];
    if (ring.sender.load() != rank + 1) continue;
    Incoming& in = incoming[i];
    if (arrived(i, in.taken) != nullptr) return false;
    for (Cell& cell : ring.cells) cell.number.store(0, std::memory_order_relaxed);
    ring.taken = in.taken = in.seen = 0;
    ring.detours = 0;
    in.sender = nullptr;
    ring.sender = LocalRing::kVacated;
  }
  Neighbour& ended = neighbour(rank);
  release_up_to(ended, ended.sent);
  std::erase(receivers, &ended);
  neighbours.erase(rank);
  return true;
}

}  // namespace

std::byte* begin(Rank receiver, std::size_t bytes) {
  Neighbour& to = neighbour(receiver);
  if (!to.has_claimed) claim(to);
  if (to.local_ring == nullptr) return nullptr;
  std::byte* space = find_space(to, bytes);
  to.on_detour = space == nullptr;
  to.detours += to.on_detour ? 1 : 0;
  writing = to.on_detour ? nullptr : &to;
  writing_bytes = bytes;
  return space;
}

bool end() {
  Neighbour* to = std::exchange(writing, nullptr);
  if (to == nullptr) return false;
  const std::size_t index = to->sent % LocalRing::kCells;
  // Only now, so that the polling reader takes the line away as seldom as may be.
  Cell& cell = to->local_ring->cells[index];
  cell.bytes = writing_bytes;
  if (to->places[index] != kInCell) cell.place = to->places[index];
  cell.number.store(++to->sent, std::memory_order_release);
  if (channel.page->pacing.crowded) std::atomic_thread_fence(std::memory_order_seq_cst);
  to->mailbox()->wake_unfenced(Mailbox::kForInput);
  if (to->places[index] != kInCell) {
    // The last readers of that space still hold it, and the next send would wait for them.
    const auto [start, bytes] = send_pool.upcoming(writing_bytes);
    prefetch_to_write({channel.mailbox->send_pool.bytes + start, bytes});
  }
  return true;
}

void abandon() { writing = nullptr; }

bool any_unread() {
  // No early end, so that the cache misses overlap.
  bool any = false;
  for (std::size_t local_ring = local_rings_claimed(); local_ring-- > 0;) {
    any |=
        arrived(local_ring, incoming[local_ring].taken.load(std::memory_order_relaxed)) != nullptr;
  }
  return any;
}

// Only what is there at the start, or a quick stream would keep the caller from its own message.
void deliver(Listener& listener) {
  if (!replaced.empty()) [[unlikely]] {
    std::erase_if(replaced, forget);
  }
  const std::size_t claimed = local_rings_claimed();
  for (std::size_t local_ring = 0; local_ring < claimed; ++local_ring) survey(local_ring);
  for (std::size_t local_ring = 0; local_ring < claimed; ++local_ring) {
    Incoming& in = incoming[local_ring];
    for (std::uint32_t taken = in.taken.load(std::memory_order_relaxed); taken != in.seen;) {
      listener.on_message(in.sender->rank, body_of(*arrived(local_ring, taken), *in.sender));
      in.taken.store(++taken, std::memory_order_release);
      channel.mailbox->local_rings[local_ring].taken.store(taken, std::memory_order_release);
    }
  }
}

std::uint32_t taken() {
  std::uint32_t sum = 0;
  for (std::size_t local_ring = local_rings_claimed(); local_ring-- > 0;) {
    sum += incoming[local_ring].taken.load(std::memory_order_relaxed);
  }
  return sum;
}

void note_detour(Rank source) {
  for (LocalRing& local_ring :
       std::span(channel.mailbox->local_rings).first(local_rings_claimed())) {
    if (local_ring.sender.load() == source + 1) local_ring.detours.fetch_add(1);
  }
}

}  // namespace local_rings

bool is_neighbour(Rank rank) { return machine_of(rank) == machine_of(channel.rank); }

bool send_pool_has_room() {
  // More than this has left the cache before it is read. The rest is for short messages.
  constexpr std::size_t kMostWaiting = 400 * 1024;
  const auto fits = [] { return local_rings::send_pool.used_bytes() <= kMostWaiting; };
  if (!fits()) local_rings::tidy_send_pool();
  return fits();
}

}  // namespace tidelock::mpi::port
