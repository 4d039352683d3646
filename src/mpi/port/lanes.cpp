#include "mpi/port/lanes.hpp"

#include "base/invariant.hpp"
#include "base/prefetch.hpp"
#include "mpi/port/by_rank.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/shelf.hpp"

namespace tidelock::mpi::port {
namespace lanes {
namespace {

using wire::Cell;
using wire::Lane;
using wire::Mailbox;

static_assert(kLongestInLane <= ShelfSpace::kBlockBytes);
constexpr std::uint32_t kInCell = ~std::uint32_t{0};

// Another rank of this machine, or this one.
struct Neighbour {
  explicit Neighbour(Rank world_rank)
      : rank(world_rank), mailbox_start(wire::mailbox_start(index_of(rank))) {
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
  Lane* lane = nullptr;  // null if none was left
  std::uint32_t sent = 0;
  std::uint32_t taken = 0;
  std::uint64_t detours = 0;
  bool on_detour = false;
  std::array<std::uint32_t, Lane::kCells> places{};  // on the shelf, or kInCell
};

struct Incoming {
  std::atomic<std::uint32_t> taken;
  std::uint32_t seen;
  Neighbour* sender;
};

auto& neighbours = *new ByRank<Neighbour>;
auto& receivers = *new std::vector<Neighbour*>;  // those with a lane
auto& shelf = *new ShelfSpace;
std::array<Incoming, Mailbox::kLanes> incoming;
Neighbour* writing = nullptr;
std::size_t writing_bytes = 0;

Neighbour& neighbour(Rank rank) { return neighbours.get(rank, rank); }

std::size_t lanes_claimed() {
  return std::min<std::size_t>(channel.mailbox->lanes_claimed.load(), Mailbox::kLanes);
}

void claim(Neighbour& to) {
  to.has_claimed = true;
  if (to.mailbox() == nullptr) return;
  const std::size_t number = to.mailbox()->lanes_claimed.fetch_add(1);
  if (number >= Mailbox::kLanes) return;
  to.lane = &to.mailbox()->lanes[number];
  to.lane->sender.store(channel.rank + 1);
  receivers.push_back(&to);
}

void release_taken(Neighbour& to) {
  if (to.taken == to.sent) return;
  const std::uint32_t taken = failed(to.rank) ? to.sent : to.lane->taken.load();
  for (; to.taken != taken; ++to.taken) {
    const std::uint32_t place = to.places[to.taken % Lane::kCells];
    if (place != kInCell) shelf.release(place);
  }
}

void tidy_shelf() {
  for (Neighbour* to : receivers) release_taken(*to);
}

std::byte* find_space(Neighbour& to, std::size_t bytes) {
  if (bytes > kLongestInLane || (to.on_detour && to.lane->detours.load() != to.detours)) {
    return nullptr;
  }
  if (to.sent - to.taken == Lane::kCells) release_taken(to);
  if (to.sent - to.taken == Lane::kCells) return nullptr;
  const std::size_t index = to.sent % Lane::kCells;
  const auto place = bytes <= Cell::kLongest ? kInCell : shelf.take(bytes, tidy_shelf);
  if (!place) return nullptr;
  to.places[index] = *place;
  return *place == kInCell ? to.lane->cells[index].body : channel.mailbox->shelf.bytes + *place;
}

// The cell of the message that follows `before` others, if that has come.
const Cell* arrived(std::size_t lane, std::uint32_t before) {
  const Cell& cell = channel.mailbox->lanes[lane].cells[before % Lane::kCells];
  return cell.number.load(std::memory_order_acquire) == before + 1 ? &cell : nullptr;
}

// Notes what has come, and starts to fetch the first body, so that those cache misses overlap.
void survey(std::size_t lane) {
  Incoming& in = incoming[lane];
  const Cell* first = arrived(lane, in.seen);
  if (first == nullptr) return;
  if (in.sender == nullptr) in.sender = &neighbour(channel.mailbox->lanes[lane].sender.load() - 1);
  if (first->bytes > Cell::kLongest && in.sender->mailbox() != nullptr) {
    prefetch({in.sender->mailbox()->shelf.bytes + first->place, first->bytes});
  }
  while (arrived(lane, ++in.seen) != nullptr) continue;
}

Bytes body_of(const Cell& cell, const Neighbour& sender) {
  if (cell.bytes <= Cell::kLongest) return {cell.body, cell.bytes};
  if (sender.mailbox() != nullptr) return {sender.mailbox()->shelf.bytes + cell.place, cell.bytes};
  alignas(8) static std::array<std::byte, kLongestInLane> copy;
  const auto at = static_cast<off_t>(sender.mailbox_start + offsetof(Mailbox, shelf) + cell.place);
  invariant(pread(channel.arena, copy.data(), cell.bytes, at) == cell.bytes, "the arena is whole");
  return {copy.data(), cell.bytes};
}

}  // namespace

std::byte* begin(Rank receiver, std::size_t bytes) {
  Neighbour& to = neighbour(receiver);
  if (!to.has_claimed) claim(to);
  if (to.lane == nullptr) return nullptr;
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
  const std::size_t index = to->sent % Lane::kCells;
  // Only now, so that the polling reader takes the line away as seldom as may be.
  Cell& cell = to->lane->cells[index];
  cell.bytes = writing_bytes;
  if (to->places[index] != kInCell) cell.place = to->places[index];
  cell.number.store(++to->sent, std::memory_order_release);
  to->mailbox()->wake_unfenced(Mailbox::kForInput);
  if (to->places[index] != kInCell) {
    // The last readers of that space still hold it, and the next send would wait for them.
    const auto [start, bytes] = shelf.upcoming(writing_bytes);
    prefetch_to_write({channel.mailbox->shelf.bytes + start, bytes});
  }
  return true;
}

bool any_unread() {
  // No early end, so that the cache misses overlap.
  bool any = false;
  for (std::size_t lane = lanes_claimed(); lane-- > 0;) {
    any |= arrived(lane, incoming[lane].taken.load(std::memory_order_relaxed)) != nullptr;
  }
  return any;
}

// Only what is there at the start, or a quick stream would keep the caller from its own message.
void deliver(Listener& listener) {
  const std::size_t claimed = lanes_claimed();
  for (std::size_t lane = 0; lane < claimed; ++lane) survey(lane);
  for (std::size_t lane = 0; lane < claimed; ++lane) {
    Incoming& in = incoming[lane];
    for (std::uint32_t taken = in.taken.load(std::memory_order_relaxed); taken != in.seen;) {
      listener.on_message(in.sender->rank, body_of(*arrived(lane, taken), *in.sender));
      in.taken.store(++taken, std::memory_order_release);
      channel.mailbox->lanes[lane].taken.store(taken, std::memory_order_release);
    }
  }
}

std::uint32_t taken() {
  std::uint32_t sum = 0;
  for (std::size_t lane = lanes_claimed(); lane-- > 0;) {
    sum += incoming[lane].taken.load(std::memory_order_relaxed);
  }
  return sum;
}

void note_detour(Rank source) {
  for (Lane& lane : std::span(channel.mailbox->lanes).first(lanes_claimed())) {
    if (lane.sender.load() == source + 1) lane.detours.fetch_add(1);
  }
}

}  // namespace lanes

bool is_neighbour(Rank rank) { return machine_of(rank) == machine_of(channel.rank); }

bool shelf_has_room() {
  // More than this has left the cache before it is read. The rest is for short messages.
  constexpr std::size_t kMostWaiting = 400 * 1024;
  const auto fits = [] { return lanes::shelf.used_bytes() <= kMostWaiting; };
  if (!fits()) lanes::tidy_shelf();
  return fits();
}

}  // namespace tidelock::mpi::port
