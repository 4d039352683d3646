#include "protocol/data/origins.hpp"

#include "wire/mirror.hpp"

namespace tidelock::protocol::data {

using wire::Kind;

Origins::Origins(const Context& context, Handlers& handlers, Links& links, LocalRanks& ranks,
                 Router& router, Outboxes& outboxes, Fences& fences)
    : context_(context),
      links_(links),
      ranks_(ranks),
      router_(router),
      outboxes_(outboxes),
      fences_(fences) {
  handlers.for_engine.add(Kind::kOriginState, std::bind_front(&Origins::take_state, this));
  handlers.for_rank.add(Kind::kRevoke, std::bind_front(&Origins::take_revoke, this));
  handlers.for_rank.add(Kind::kRevokeDone, std::bind_front(&Origins::take_revoke_done, this));
}

std::vector<Origins::Notice> Origins::tell_targets(Turn& turn, Rank rank,
                                                   wire::Condition condition) {
  LocalRank& origin = ranks_.at(rank);
  const std::lock_guard lock(origin.outbox_mutex);
  turn.now = context_.clock.now();
  outboxes_.drain_locked(turn, origin, Reach::kEverything);
  // Its End thus follows its last records, and precedes each report of its death on any machine.
  if (condition == wire::Condition::kFailed) fences_.fence_off_rank(turn, rank);
  ranks_.each_server(turn, [&](Server& server) { server.origin_changed(rank, condition); });
  std::vector<Notice> notices;
  for (MachineId machine = 0; machine < context_.directory.machines(); ++machine) {
    if (!origin.has_touched(machine)) continue;
    if (const auto notice = tell_machine(turn, origin, machine, condition))
      notices.push_back(*notice);
  }
  return notices;
}

std::optional<Origins::Notice> Origins::tell_machine(Turn& turn, const LocalRank& origin,
                                                     MachineId machine, wire::Condition condition) {
  const LinkId id{machine, links_.index_of(origin.rank)};
  wire::put(links_.append(turn, id, wire::header_for<wire::OriginState>(origin.rank, 0)),
            wire::OriginState{condition});
  std::optional<Notice> notice;
  links_.with_link(turn, id, [&](Link& link) {
    notice = {id, link.out.acknowledged_bytes() + link.out.backlog()};
    link.probe_at_once(turn.now);
  });
  return notice;
}

void Origins::ensure_final_records(Turn& turn, Rank rank, MachineId machine) {
  LocalRank& origin = ranks_.at(rank);
  const std::lock_guard lock(origin.outbox_mutex);
  turn.now = context_.clock.now();
  if (!origin.has_touched(machine)) tell_machine(turn, origin, machine, wire::Condition::kFailed);
}

std::vector<MachineId> Origins::still_owed(const std::vector<Notice>& notices) {
  std::vector<MachineId> owed;
  for (const Notice& notice : notices) {
    SharedLink& shared = *links_.find(notice.link);
    const std::lock_guard state(shared.mutex);
    if (shared.link && shared.link->out.acknowledged_bytes() <= notice.frame_start)
      owed.push_back(notice.link.peer);
  }
  return owed;
}

void Origins::take_state(Turn& turn, const SharedLink& from, const wire::Record& record) {
  const Rank origin = record.header.source;
  const auto state = record.as<wire::OriginState>();
  if (!state || !context_.directory.is_on(origin, from.id.peer)) return;
  ranks_.each_server(turn, [&](Server& each) { each.origin_changed(origin, state->condition); });
  if (state->condition != wire::Condition::kFailed) return;
  context_.control.final_records_came(origin);
  // The news waits for this acknowledgment, and the probe may have been answered without it.
  links_.with_link(turn, from.id, [](Link& link) { link.acknowledge_front(); });
}

// The rank publishes a Confirm and then looks for a warning; this does the opposite. So either the
// drain finds the Confirm, or the rank waits for the Revoked that says whether it did.
void Origins::take_revoke(Turn& turn, const wire::Record& request) {
  const auto revoke = request.as<wire::Revoke>();
  if (!revoke) return;
  ranks_.leave(turn);
  LocalRank& origin = ranks_.at(request.header.destination);
  const std::lock_guard lock(origin.outbox_mutex);
  Outbox& outbox = context_.host.outbox(origin.rank);
  outbox.warn_of_revocation();
  outboxes_.drain_locked(turn, origin, Reach::kEverything);
  router_.tell(turn, origin.rank, wire::Revoked{revoke->epoch, outbox.position()});
  turn.stop_writing();
  // The entry may be the one that stands for all ranks whose worlds have ended.
  const auto done =
      wire::header_for<wire::RevokeDone>(request.header.destination, request.header.source);
  // The target must hear of the cut before another thread can drain a Confirm from beyond it.
  if (wire::is_mirror(done.destination)) {
    context_.control.to_mirror(turn, {done, wire::bytes_of(wire::RevokeDone{revoke->epoch})});
    return;
  }
  if (context_.is_local(done.destination)) {
    end_revocation(turn, done, revoke->epoch);
    return ranks_.leave(turn);
  }
  wire::put(router_.send(turn, done), wire::RevokeDone{revoke->epoch});
  turn.stop_writing();
}

void Origins::take_revoke_done(Turn& turn, const wire::Record& record) {
  if (const auto done = record.as<wire::RevokeDone>())
    end_revocation(turn, record.header, done->epoch);
}

void Origins::end_revocation(Turn& turn, const wire::Header& done, std::uint64_t epoch) {
  LocalRank& target = ranks_.at(done.destination);
  if (turn.target != &target) ranks_.enter(turn, target);
  target.server.revoke_done(done.source, epoch);
}

}  // namespace tidelock::protocol::data
