// What a machine does when other machines or their ranks fall silent, return or fail.
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

// How long to wait for the dead rank's own engine to say which of its flushes returned.
constexpr Time kRumourLimit = 2500ms;
// A stalled stream gets no more promises, so that the last has run out if its machine is given up.
constexpr Time kPromiseInStall = 2s;

}  // namespace

void Machine::machine_changed(MachineId machine, MachineState state) {
  Peer& peer = peers_[machine];
  const MachineState before = std::exchange(peer.state, state);
  if (machine == self_) {
    if (is_final(state)) {
      expelled_ = true;
      for (Peer& each : peers_) each.link.reset();
      tell_reach(machine);
    }
  } else if (is_final(state)) {
    peer.link.reset();
    reclaim_machine(machine, Cause::kFailed);
    tell_reach(machine);
  } else if (state == MachineState::kLive) {
    if (peer.link) {
      peer.link->withhold_promises(false);
      peer.link->probe_at_once(now_);
      mark_dirty(machine);
    }
    if (std::exchange(peer.given_up, false)) tell_reach(machine);
  } else if (before == MachineState::kLive) {
    reclaim_machine(machine, Cause::kUnreachable);
    giving_up_.push_back(machine);
    give_up_when_allowed(machine);
  } else if (peer.given_up) {
    tell_reach(machine);
  }
  host_.machine_changed(machine, state);
}

// Local ranks may abandon their requests only once the peer can no longer be acting on them.
void Machine::give_up_when_allowed(MachineId machine) {
  Peer& peer = peers_[machine];
  if (peer.given_up || peer.state == MachineState::kLive || is_final(peer.state)) return;
  if (peer.link) {
    peer.link->withhold_promises(true);
    if (peer.link->promised(now_)) return;
    peer.link->start_era(peer.era + 1, now_);
    mark_dirty(machine);
  }
  ++peer.era;
  peer.given_up = true;
  tell_reach(machine);
}

void Machine::reclaim_machine(MachineId machine, Cause cause) {
  if (expelled_) return;
  server_.origins_lost([&](Rank rank) { return job_.machine_of[rank] == machine; }, cause);
}

void Machine::tell_reach(MachineId machine) {
  const Peer& peer = peers_[machine];
  const wire::Reach reach = is_final(peer.state)                       ? wire::Reach::kFailed
                            : peer.state == MachineState::kCutOff      ? wire::Reach::kCutOff
                            : peer.state == MachineState::kUnreachable ? wire::Reach::kUnreachable
                                                                       : wire::Reach::kLive;
  tell_all(wire::MachineChanged{machine, peer.era, reach});
}

void Machine::rank_failed(const RankEnd& end) {
  failed_[end.rank] = true;
  rumoured_.emplace_back(end.rank, now_.running);
  tell_all(wire::RankFailed{end.rank});
  host_.rank_failed(end);
}

bool Machine::leased(Rank origin) {
  const MachineId machine = job_.machine_of[origin];
  if (machine == self_) return true;
  Link* stream = link(machine);
  if (stream == nullptr) return false;
  if (stream->leased(now_)) return true;
  stream->probe(now_);
  if (stream->frame_due()) mark_dirty(machine);
  return false;
}

void Machine::depend_on(Rank origin) {
  const MachineId machine = job_.machine_of[origin];
  Link* stream = machine == self_ ? nullptr : link(machine);
  if (stream == nullptr) return;
  stream->check(now_);
  if (stream->frame_due()) mark_dirty(machine);
}

void Machine::tick_peers() {
  backlog_ = 0;
  for (std::size_t i = 0; i < linked_.size(); ++i) {  // NOLINT(modernize-loop-convert): it grows
    const MachineId machine = linked_[i];
    Link* stream = peers_[machine].link.get();
    if (stream == nullptr) continue;
    stream->tick(now_);
    backlog_ += stream->out.backlog();
    const Time since = stream->stalled_since().value_or(now_.running);
    if (peers_[machine].state == MachineState::kLive) {
      stream->withhold_promises(now_.running - since >= kPromiseInStall);
    }
    if (stream->frame_due()) mark_dirty(machine);
    if (now_.running - since >= 1s) membership_.stream_stalled(machine, since, now_.running);
  }
  std::erase_if(giving_up_, [&](MachineId machine) {
    give_up_when_allowed(machine);
    const Peer& peer = peers_[machine];
    return peer.given_up || peer.state == MachineState::kLive || is_final(peer.state);
  });
  std::erase_if(rumoured_, [&](const auto& rumour) {
    if (now_.running - rumour.second < kRumourLimit) return false;
    server_.origins_lost([&](Rank rank) { return rank == rumour.first; }, Cause::kFailed);
    return true;
  });
}

}  // namespace tidelock::protocol
