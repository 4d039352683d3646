// What a machine does when other machines fall silent, return or fail.
#include "protocol/cluster/last_copies.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::follow_machine(MachineId machine, MachineState state) {
  Peer& peer = peers_[machine];
  const MachineState before = std::exchange(peer.state, state);
  if (is_final(state)) data_.fences().fence_off_machine(turn_, machine);
  data_.set_state(machine, state);
  stores_.machine_changed(machine);
  mirrors_.machine_changed(turn_, machine, state);
  standing_.machine_changed(machine, state);
  revocations_.machine_changed(machine);
  if (machine == self_) {
    if (is_final(state)) tell_reach(machine);
  } else if (is_final(state)) {
    tell_failures_with_machines(0);
    if (state != MachineState::kRetired) tell_reach(machine);
  } else if (state == MachineState::kLive) {
    peer.reclaimed = false;
    peer.awaited_since.reset();
    data_.links().each_link(turn_, machine, [&](Link& link) {
      link.withhold_promises(false);
      link.probe_at_once(clock_.now());
    });
    if (std::exchange(peer.given_up, false)) tell_reach(machine);
  } else {
    peer.given_up = false;  // a cut-off ends lockless epochs too, so it waits for the promises anew
    giving_up_.push_back(machine);
    give_up_when_allowed(machine);
  }
  if (!is_final(state) && (before == MachineState::kLive) != (state == MachineState::kLive))
    tell_all(wire::Silence{machine, state != MachineState::kLive});
  host_.machine_changed(machine, state);
}

// The silence begins with an unanswered probe, long before the machine is found unreachable.
void Machine::silent_machine_awaited(MachineId machine) {
  post([=, this] {
    Peer& peer = peers_[machine];
    if (!peer.awaited_since) peer.awaited_since = running();
  });
}

// While an error could only end the job, it is better to wait for a silent machine.
bool Machine::waits_out(const Peer& peer) {
  const bool held_too_long = directory_.start().hold_limit != 0s && peer.awaited_since &&
                             running() - *peer.awaited_since >= directory_.start().hold_limit;
  return is_patient() && peer.state != MachineState::kCutOff && !held_too_long;
}

// Local ranks may abandon their requests only once the peer can no longer be acting on them.
void Machine::give_up_when_allowed(MachineId machine) {
  Peer& peer = peers_[machine];
  if (peer.given_up || peer.state == MachineState::kLive || is_final(peer.state)) return;
  data_.links().each_link(turn_, machine, [](Link& link) { link.withhold_promises(true); });
  if (!peer.reclaimed) {
    if (waits_out(peer)) return;
    peer.reclaimed = true;
    reclaim_machine(machine, Cause::kUnreachable);
  }
  if (!data_.leases().start_link_generation(turn_, machine, peer.link_generation + 1)) return;
  if (peer.state == MachineState::kCutOff) data_.links().close(machine);
  ++peer.link_generation;
  peer.given_up = true;
  tell_reach(machine);
}

void Machine::reclaim_machine(MachineId machine, Cause cause) {
  if (is_final(peers_[self_].state)) return;
  const auto lost = [&](Rank rank) { return directory_.machine_of(rank) == machine; };
  data_.ranks().each_server(turn_, [&](Server& server) { server.origins_lost(lost, cause); });
}

void Machine::tell_reach(MachineId machine) {
  Peer& peer = peers_[machine];
  const wire::Reach reach = is_final(peer.state)                       ? wire::Reach::kFailed
                            : peer.state == MachineState::kCutOff      ? wire::Reach::kCutOff
                            : peer.state == MachineState::kUnreachable ? wire::Reach::kUnreachable
                                                                       : wire::Reach::kLive;
  peer.told = {machine, peer.link_generation, reach};
  tell_all(*peer.told);
}

// Tells the links to one machine how far the job's own transfers explain their delays. Those of two
// other machines may fill an uplink that they share, but only while answers still get through it.
void Machine::watch_path(MachineId machine) {
  Sounder& sounder = peers_[machine].sounder;
  const Time now = running();
  bool is_either_full = false;
  const bool is_any_full = ask_membership([&](const Membership& all) {
    is_either_full = all.is_behind_full_path(machine);
    return all.is_any_path_full();
  });
  bool is_in_trouble = false;
  data_.links().each_link(turn_, machine, [&](Link& link) {
    const bool is_behind = is_either_full || (is_any_full && link.is_limping(now));
    const bool needs_alibi = is_behind && !path_load_.is_full(now) && link.is_late(now);
    if (needs_alibi) alibi_.need(now);
    const bool is_sound = !sounder.is_lossy() && (!needs_alibi || alibi_.holds(now));
    link.set_behind_full_path(is_behind && is_sound, now);
    link.set_lossy(sounder.is_lossy());
    const bool has_late_bulk = link.is_late(now) && link.out.has_bulk();
    link.hold_back(has_late_bulk && (sounder.is_late(now) || (sounder.is_lossy() && is_behind)));
    is_in_trouble |= has_late_bulk || link.is_limping(now) || (is_behind && link.is_late(now));
  });
  const auto sounding = sounder.tick(is_in_trouble, timing::retry_pace(directory_.machines()), now);
  if (sounding) host_.send_datagram(machine, wire::bytes_of(*sounding));
}

void Machine::follow_sounding(MachineId from, Sounding sounding) {
  if (std::exchange(sounding.is_answer, 1) == 0) {
    host_.send_datagram(from, wire::bytes_of(sounding));
  } else {
    peers_[from].sounder.answered(sounding, running());
  }
}

// Gives membership the evidence of the links to one machine. Any link shows that it lives, and any
// link can get the pair stuck.
void Machine::watch_links(MachineId machine) {
  Peer& peer = peers_[machine];
  const Now now = clock_.now();
  Time stuck_since = now.running;
  bool answered = false;
  data_.links().each_link(turn_, machine, [&](Link& link) {
    const Time since = link.stalled_since().value_or(now.running);
    if (peer.state == MachineState::kLive) {
      link.withhold_promises(now.running - since >= timing::kPromiseInStall);
    }
    answered |= link.take_round_trip(now, timing::kVouchEvery);
    stuck_since = std::min(stuck_since, link.stuck_since().value_or(now.running));
  });
  const bool is_stuck = now.running - stuck_since >= timing::kWorthAComplaint;
  const bool works = stuck_since == now.running || (answered && !is_stuck);
  if (peer.state == MachineState::kLive && works) peer.awaited_since.reset();
  if (is_stuck) tell_membership(&Membership::stream_stalled, machine, stuck_since);
  if (answered &&
      (peer.state != MachineState::kLive || now.real - peer.vouched_at >= timing::kVouchEvery)) {
    peer.vouched_at = now.real;
    tell_membership(&Membership::round_trip_completed, machine);
    if (!is_stuck) tell_membership(&Membership::stream_recovered, machine);
    repeat_pauses(machine);
  }
}

void Machine::membership_questioned() {
  post([this] { seek_vouchers(); });
}

void Machine::seek_vouchers() {
  stores_.settle_questions(standing_.settled());
  const Standing::Ticket ticket = stores_.last_question();
  for (const auto& [to, way] : standing_.ask(ticket, running())) {
    send_vouch(to, {.ticket = ticket, .machines = standing_.machines()}, way);
  }
}

void Machine::send_vouch(MachineId to, const wire::Vouch& vouch, Standing::Way way) {
  if (way == Standing::Way::kStream) return data_.links().tell_engine(turn_, to, vouch);
  host_.send_datagram(to, wire::bytes_of(vouch));
}

void Machine::follow_vouch(MachineId from, const wire::Vouch& vouch, Standing::Way way) {
  if (vouch.is_answer != 0) {
    standing_.vouched(from, vouch.ticket, way);
    seek_vouchers();
  } else if (peers_[from].state == MachineState::kLive && !is_final(peers_[self_].state) &&
             !directory_.is_aside(from) && directory_.has_joined(self_) &&
             vouch.machines >= directory_.machines()) {
    send_vouch(from, {.ticket = vouch.ticket, .is_answer = 1}, way);
  }
}

void Machine::from_engine(MachineId from, const wire::Record& record) {
  if (record.header.kind == wire::Kind::kVouch) {
    const auto vouch = record.as<wire::Vouch>();
    if (vouch) post([=, this] { follow_vouch(from, *vouch, Standing::Way::kStream); });
  } else if (record.header.kind == wire::Kind::kRevocationStep) {
    post([=, this, step = std::vector(record.body.begin(), record.body.end())] {
      revocations_.receive(from, step, running());
    });
  } else if (const auto news = record.as<wire::RankNews>();
             news && directory_.is_on(news->rank, from)) {
    post([=, this] { tell_membership(&Membership::announce_rank_news, *news); });
  }
}

// A machine whose links are stuck is still heard, so it says itself whether it has a list alone.
void Machine::tell_of_stakes() {
  if (running() < tell_stakes_at_) return;
  tell_stakes_at_ = running() + timing::kTellStakesEvery;
  auto count =
      ask_membership([this](const Membership& all) { return all.count_stakes(running()); });
  if (!count) return;
  stores_.for_each_holding(count->is_doubtful(self_), [&](auto holders) { count->add(holders); });
  tell_membership(&Membership::announce_stakes, *count);
}

void Machine::tell_of_fellows() {
  if (has_teams()) tell_membership(&Membership::note_fellows, stores_.fellows());
}

void Machine::tick_peers() {
  tell_of_fellows();
  tell_of_stakes();
  stores_.set_stuck_pairs(
      ask_membership([this](const Membership& all) { return all.stuck_pairs(running()); }));
  if (stores_.take_first_use()) tell_membership(&Membership::note_checkpoints);
  seek_vouchers();
  tell_membership(&Membership::set_path_full, path_load_.is_full(running()));
  for (const MachineId machine : data_.links().machines_in_tick()) {
    watch_path(machine);
    watch_links(machine);
  }
  std::erase_if(giving_up_, [&](MachineId machine) {
    give_up_when_allowed(machine);
    const Peer& peer = peers_[machine];
    return peer.given_up || peer.state == MachineState::kLive || is_final(peer.state);
  });
}

}  // namespace tidelock::protocol
