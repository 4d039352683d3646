// What a machine does when another joins the job, and when it joins or retires itself.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

void Machine::admit(std::uint64_t token, const MachineEntry& entry, bool is_draining) {
  tell_membership(&Membership::admit, token, entry, is_draining);
}

std::optional<Welcome> Machine::welcome(MachineId machine) {
  const std::lock_guard lock(membership_mutex_);
  return membership_.welcome(machine);
}

void Machine::take_welcome(const Welcome& welcome) {
  tell_membership(&Membership::catch_up, welcome);
}

void Machine::ask_to_join() { tell_membership(&Membership::ask_to_join); }

void Machine::follow_drain() {
  const bool is_idle = health(self_).draining && stores_.is_drained() &&
                       mirrors_.is_drained(turn_) && unannounced_.empty() &&
                       std::ranges::all_of(worlds_.at(kFirstWorld).ranks, &LocalRank::ended);
  const std::lock_guard lock(membership_mutex_);
  membership_.set_retiring(is_idle);
}

void Machine::make_room_for_machines(std::size_t total) {
  peers_.grow_to(total);
  data_.add_machines(total);
}

void Machine::machine_added(MachineId machine, std::uint64_t token) {
  post([=, this] {
    standing_.add_machine(stores_.last_question());
    seek_vouchers();
    host_.machine_added(machine, token);
  });
}

void Machine::machine_joined(MachineId machine) {
  post([=, this] {
    stores_.machine_changed(machine);
    mirrors_.machine_joined(turn_);
    host_.machine_joined(machine);
  });
}

void Machine::machine_established(MachineId machine, std::uint32_t returns) {
  post([=, this] {
    stores_.set_established(machine + 1 + returns);
    host_.machine_established(machine);
  });
}

void Machine::write_off_failures(std::uint32_t seat_changes) {
  post([=, this] { stores_.write_off_failures(seat_changes); });
}

// A machine that is aside may not know it. If it took all the others for crashed, it would go on
// with lists that have been replaced. So it gets that proof only behind word of its absence. Two
// get none, since one could pass it to the other ahead of that one's word.
void Machine::seat_changed(std::uint32_t index) {
  post([=, this] {
    const SeatChange& change = directory_.seat_change(index);
    bool is_alone = !change.is_return;
    for (MachineId id = 0; id < change.machines && !change.is_return; ++id) {
      if (id == change.machine || !directory_.is_aside(id) || is_final(peers_[id].state)) continue;
      is_alone = false;
      if (id != self_) host_.set_aside(id, std::nullopt);
    }
    if (change.machine != self_ && change.is_return) {
      host_.seated_again(change.machine);
    } else if (change.machine != self_) {
      host_.set_aside(change.machine,
                      is_alone ? std::optional(LifelineWord{index + 1}) : std::nullopt);
    }
    stores_.set_seat_changes(index + 1);
    if (change.machine == self_) stores_.reveal_crashes();
  });
}

void Machine::told(MachineId peer, const LifelineWord& word) {
  if (word.fence > 0) tell_membership(&Membership::note_fence, peer, word.fence);
  if (word.seat_changes == 0) return;
  stores_.hide_crashes_ahead_of(word.seat_changes);
  tell_membership(&Membership::note_told_aside, word.seat_changes);
}

void Machine::lists_questioned(std::uint32_t turnover) {
  post([=, this] {
    if (!stores_.are_lists_at_rest()) return;
    tell_of_fellows();
    tell_membership(&Membership::note_lists_rested, turnover);
  });
}

void Machine::note_replaced(MachineId machine) {
  tell_membership(&Membership::announce_replaced, machine);
}

void Machine::admission_refused(std::uint64_t token, const std::string& why) {
  post([=, this] { host_.admission_refused(token, why); });
}

}  // namespace tidelock::protocol
