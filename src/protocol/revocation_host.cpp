// Joins Revocations to this machine's ranks, links and gossip.
#include "protocol/machine.hpp"

namespace tidelock::protocol {

using wire::Revocation;

// On a thread of the data path. One that names no members has left by the time that its record is
// taken, so a rank that can read no answer may wait for that.
bool Machine::take_revocation(Turn& turn, const wire::Record& record) {
  const std::optional<Revocation> revocation = Revocation::decode(record.body);
  if (!revocation) return false;
  const Rank rank = record.header.source;
  const bool wants_answer = record.header.kind == wire::Kind::kAnnounceRevocation;
  if (wants_answer && revocation->members.empty()) {
    data_.fences().fence_off_window(turn, *revocation);
    tell_membership(&Membership::announce_revoked_now, directory_.family_of(rank), *revocation);
  }
  post([=, this] { revocations_.revoke(rank, *revocation, wants_answer, running()); });
  return true;
}

void Machine::context_revoked(WorldId family, const Revocation& revocation) {
  post([=, this] {
    data_.ends().note_gossip(revocation.head.context);
    data_.fences().fence_off_window(turn_, revocation);
    revocations_.hear_gossip(family, revocation);
  });
}

void Machine::revocation_passed_on(const Revocation& revocation) {
  post([=, this] {
    const WorldId family =
        data_.ends().family_of({wire::End::Of::kWindow, revocation.head.context});
    tell_membership(&Membership::announce_revoked, family, revocation);
  });
}

void Machine::send_step(MachineId to, const wire::RevocationStep& step, Bytes tail) {
  data_.links().tell_engine(turn_, to, step, tail);
}

bool Machine::fence_members(const Revocation& revocation) {
  return data_.fences().fence_here(turn_, revocation);
}

void Machine::tell_members(WorldId family, const Revocation& revocation) {
  each_local([&](const LocalRank& each) {
    if (revocation.names(each.rank) && directory_.family_of(each.rank) == family)
      data_.router().tell(turn_, each.rank, revocation.head);
  });
}

void Machine::gossip(WorldId family, const Revocation& revocation, bool is_urgent) {
  data_.fences().fence_off_window(turn_, revocation);
  tell_membership(is_urgent ? &Membership::announce_revoked_now : &Membership::announce_revoked,
                  family, revocation);
}

void Machine::answer(Rank caller, const wire::RevokeContext& head) {
  data_.router().tell(turn_, caller, wire::AnnounceRevocation{head});
}

}  // namespace tidelock::protocol
