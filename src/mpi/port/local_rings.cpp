#include "mpi/port/local_rings.hpp"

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
  explicit Neighbour(Rank id) : rank(id), mailbox_start(wire::mailbox_start(slot_of(rank))) {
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
auto& send_pool = *new SendPoolSpace;
std::array<Incoming, Mailbox::kLocalRings> incoming;
Neighbour* writing = nullptr;
std::size_t writing_bytes = 0;

Neighbour& neighbour(Rank rank) { return neighbours.get(rank, rank); }

std::size_t local_rings_claimed() {
  return std::min<std::size_t>(channel.mailbox->local_rings_claimed.load(), Mailbox::kLocalRings);
}

void claim(Neighbour& to) {
  to.has_claimed = true;
  if (to.mailbox() == nullptr) return;
  const std::size_t number = to.mailbox()->local_rings_claimed.fetch_add(1);
  if (number >= Mailbox::kLocalRings) return;
  to.local_ring = &to.mailbox()->local_rings[number];
  to.local_ring->sender.store(channel.rank + 1);
  receivers.push_back(&to);
}

void release_taken(Neighbour& to) {
  if (to.taken == to.sent) return;
  const std::uint32_t taken = failed(to.rank) ? to.sent : to.local_ring->taken.load();
  for (; to.taken != taken; ++to.taken) {
    const std::uint32_t place = to.places[to.taken % LocalRing::kCells];
    if (place != kInCell) send_pool.release(place);
  }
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
  to->mailbox()->wake_unfenced(Mailbox::kForInput);
  if (to->places[index] != kInCell) {
    // The last readers of that space still hold it, and the next send would wait for them.
    const auto [start, bytes] = send_pool.upcoming(writing_bytes);
    prefetch_to_write({channel.mailbox->send_pool.bytes + start, bytes});
  }
  return true;
}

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
