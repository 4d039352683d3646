#include "protocol/data/links.hpp"

#include "base/point.hpp"

namespace tidelock::protocol::data {
namespace {

constexpr std::size_t kMostLinksPerPeer = 16;
constexpr std::size_t kMostLinks = 4096;  // each takes a descriptor, and its own packets
// Late enough for the link to have given back its buffers, and forgotten its peer's crowd.
constexpr std::uint32_t kTicksUntilIdle =
    (std::max(timing::kIdleAfter, timing::kCrowdMemory) + timing::kProbeEvery) / timing::kTick;
// An idle link still has to follow what its machine announces, such as a crowd.
constexpr std::uint32_t kIdleInOneTickOf = 50;

bool needs_ticks(SharedLink* shared) {
  const std::lock_guard lock(shared->mutex);
  if (!shared->line.empty()) return true;
  if (!shared->link) return false;
  const Link& link = *shared->link;
  return link.stalled_since() || link.stuck_since() || link.frame_due() || link.in.holding() ||
         link.out.waiting_since() || link.out.has_unsent() || link.announces_crowd() ||
         shared->route.batch_kept || shared->route.relay || shared->unhurried_since;
}

}  // namespace

Links::Links(const Context& context, EndLog& ends, std::size_t links_per_peer)
    : context_(context),
      ends_(ends),
      most_per_peer_(most_per_peer(context.directory)),
      own_per_peer_(std::clamp<std::size_t>(links_per_peer, 1, most_per_peer_)),
      index_of_(0, context.directory.ranks()),
      table_(context.directory.machines() * most_per_peer_),
      ticks_since_use_(context.directory.machines()),
      peers_(context.directory.machines()) {}

std::uint32_t Links::most_per_peer(const Directory& directory) {
  const std::size_t machines = directory.start().machines.size();  // so it never changes
  std::size_t slots = 0;
  for (MachineId id = 0; id < machines; ++id)
    slots = std::max<std::size_t>(slots, directory.machine(id).planned_slots());
  const std::size_t most = std::min({slots, kMostLinksPerPeer, kMostLinks / machines});
  return static_cast<std::uint32_t>(std::max<std::size_t>(most, 1));
}

// In blocks, as slots are bound to cores.
std::uint32_t Links::index_of(SlotId local) const {
  const std::uint32_t slots =
      std::max(context_.directory.machine(context_.self).planned_slots(), 1U);
  return static_cast<std::uint32_t>(number_of(local) % slots * own_per_peer_ / slots);
}

void Links::add_ranks(std::size_t total) {
  index_of_.skip_to(context_.directory.skipped_to());
  index_of_.grow_to(total, [&](Rank rank, std::atomic<std::uint8_t>& link_index) {
    if (!context_.is_local(rank)) return;
    link_index = static_cast<std::uint8_t>(index_of(context_.directory.slot_of(rank)));
  });
}

void Links::add_machines(std::size_t total) {
  ticks_since_use_.grow_to(total);
  table_.grow_to(total * most_per_peer_);
  peers_.grow_to(total);
}

SharedLink* Links::make(LinkId id) {
  const std::lock_guard lock(mutex_);
  Peer& peer = peers_[id.peer];
  if (find(id) == nullptr && !is_parted(context_.state(id.peer)) && !context_.expelled) {
    links_.push_back(
        std::make_unique<SharedLink>(id, peer.link_generation, context_.lease_clock, peers_.size(),
                                     context_.transport.datagram_terms(id.link_index), budgets_));
    slot(id) = open_.emplace_back(links_.back().get());
    if (peer.opened++ == 0) linked_.push_back(id.peer);
  }
  return find(id);
}

std::vector<SharedLink*> Links::all() {
  const std::lock_guard lock(mutex_);
  return open_;
}

std::vector<SharedLink*> Links::begin_tick() {
  in_tick_.clear();
  std::vector<SharedLink*> due;
  for (const MachineId peer : linked_machines()) {
    const std::uint32_t ticks = ticks_since_use_[peer].fetch_add(1, std::memory_order_relaxed);
    if (ticks > kTicksUntilIdle && (ticks + peer) % kIdleInOneTickOf != 0) continue;
    const std::vector<SharedLink*> links = to(peer);
    if (ticks >= kTicksUntilIdle && std::ranges::any_of(links, needs_ticks)) note_use(peer);
    in_tick_.push_back(peer);
    due.insert(due.end(), links.begin(), links.end());
  }
  return due;
}

std::vector<SharedLink*> Links::to(MachineId peer) {
  std::vector<SharedLink*> found;
  for (LinkId id{peer}; id.link_index < most_per_peer_; ++id.link_index) {
    if (SharedLink* shared = find(id)) found.push_back(shared);
  }
  return found;
}

std::vector<MachineId> Links::linked_machines() {
  const std::lock_guard lock(mutex_);
  return linked_;
}

bool Links::set_generation(MachineId peer, std::uint32_t link_generation, std::size_t known) {
  const std::lock_guard lock(mutex_);
  if (peers_[peer].opened != known) return false;
  peers_[peer].link_generation = link_generation;
  return true;
}

void Links::close(MachineId machine) {
  const auto is_meant = [&](MachineId peer) { return peer == machine || machine == context_.self; };
  for (SharedLink* shared : all()) {
    if (!is_meant(shared->id.peer)) continue;
    const std::lock_guard input(shared->input_mutex);
    const std::lock_guard lock(shared->mutex);
    shared->link.reset();
    shared->sent.clear();
    shared->received.clear();
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(open_, [&](const SharedLink* shared) { return is_meant(shared->id.peer); });
  std::erase_if(linked_, is_meant);
}

void Links::with_link(Turn& turn, LinkId id, const std::function<void(Link&)>& action) {
  if (SharedLink* shared = find(id)) {
    turn.start_writing(shared->mutex);
    if (shared->link) action(*shared->link);
    if (shared->link && shared->link->frame_due()) {
      note_use(id.peer);
      shared->mark(turn);
    }
  }
  turn.stop_writing();
}

void Links::each_link(Turn& turn, MachineId peer, const std::function<void(Link&)>& action) {
  for (std::uint32_t link_index = 0; link_index < most_per_peer_; ++link_index) {
    with_link(turn, {peer, link_index}, action);
  }
}

void Links::resume(Turn& turn, LinkId id, bool lost) {
  SharedLink* shared = open(id);
  if (shared == nullptr) return;
  turn.now = context_.clock.now();
  const std::lock_guard lock(shared->mutex);
  if (shared->link && lost) shared->link->connected(turn.now);
  shared->mark(turn);
}

std::byte* Links::append(Turn& turn, LinkId id, const wire::Header& header, Haste haste) {
  if (SharedLink* shared = open(id)) {
    turn.start_writing(shared->mutex);
    if (shared->link) {
      if (haste == Haste::kInThisTurn) {
        shared->mark(turn);
      } else {
        point("answer_waits_for_others");
        if (!shared->unhurried_since) shared->unhurried_since = turn.now.running;
      }
      shared->is_pressed |= !wire::is_reply(header.kind);
      return append_to(*shared, header, turn.now);
    }
  }
  turn.nowhere.clear();
  return turn.nowhere.extend(wire::record_bytes(header.body_bytes));
}

}  // namespace tidelock::protocol::data
