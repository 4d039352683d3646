#include "protocol/data/local_rank.hpp"

#include "protocol/data/backlogs.hpp"
#include "protocol/data/leases.hpp"
#include "protocol/data/router.hpp"

namespace tidelock::protocol::data {
namespace {

// Of the machines that have not failed.
struct Tally {
  explicit Tally(const Context& context) {
    for (const Context::Peer& peer : context.peers) {
      const MachineState state = peer.state;
      if (is_final(state)) continue;
      lead += state == MachineState::kLive ? 1 : -1;
      has_given_up |= peer.given_up;
    }
  }

  std::ptrdiff_t lead = 0;  // of the live ones over the silent ones
  bool has_given_up = false;
};

}  // namespace

LocalRank::LocalRank(const ServerSupport& its_support, intent::LocalWriters& its_writers,
                     Aliases& its_aliases, Rank id)
    : support(its_support),
      writers(its_writers),
      machines_aliases(its_aliases),
      rank(id),
      touched(support.context.directory.machines()),
      server(*this, now, support.context.directory.start().hold_limit) {}

std::byte* LocalRank::send(const wire::Header& header) {
  return support.router.send(*turn, header);
}

std::byte* LocalRank::send_unhurried(const wire::Header& header) {
  return support.router.send(*turn, header, Links::Haste::kWithOthers);
}

bool LocalRank::has_room(Rank origin, std::uint64_t& place) {
  return support.backlogs.has_room(*turn, origin, rank, place);
}

bool LocalRank::leased(Rank origin) { return support.leases.leased(*turn, origin, rank); }

Time LocalRank::time_frozen() {
  const auto moment = support.context.clock.now();
  return moment.real - moment.running;
}

Time LocalRank::lease_time() {
  return support.context.lease_clock.read(turn->now = support.context.clock.now());
}

Time LocalRank::wanted_at(Rank origin, Time needed) {
  return support.leases.wanted_at(*turn, origin, rank, needed);
}

void LocalRank::depend_on(Rank origin) { support.leases.depend_on(*turn, origin, rank); }

void LocalRank::lock_event(const LockEvent& event) { support.context.control.lock_event(event); }

wire::Reach LocalRank::reach_of(Rank other) {
  const Context& context = support.context;
  if (other >= context.directory.ranks()) return wire::Reach::kFailed;
  // A dead rank's engine answers for it, but only until its world has ended.
  const MachineId home = context.directory.machine_of(other);
  if (context.directory.world(context.directory.world_of(other)).has_ended || home == kNowhere)
    return wire::Reach::kFailed;
  const Context::Peer& peer = context.peers[home];
  if (is_final(peer.state)) return wire::Reach::kFailed;
  return peer.given_up ? wire::Reach::kUnreachable : wire::Reach::kLive;
}

MachineId LocalRank::machine_of(Rank other) { return support.context.directory.machine_of(other); }

Time LocalRank::stuck_for(Rank other) { return support.leases.stuck_for(*turn, machine_of(other)); }

bool LocalRank::is_outnumbered() {
  const Tally tally(support.context);
  return tally.has_given_up && tally.lead < 0;
}

bool LocalRank::has_majority() { return Tally(support.context).lead > 0; }

Buffer LocalRank::take_mail() {
  turn->start_writing(mail_mutex);
  return std::exchange(mail, {});
}

wire::IntentSlot* LocalRank::intent_slot(std::size_t slot) {
  if (slot >= wire::IntentSlot::kCount) return nullptr;
  return &support.context.host.outbox(rank).intent_slot(slot);
}

}  // namespace tidelock::protocol::data
