#include "protocol/data/fences.hpp"

namespace tidelock::protocol::data {

using wire::End;

Fences::Fences(const Context& context, Handlers& handlers, EndLog& ends, LocalRanks& ranks)
    : context_(context), ends_(ends), ranks_(ranks) {
  handlers.for_engine.add(End::kKind, [this](Turn& turn, SharedLink&, const wire::Record& record) {
    if (const auto end = record.as<End>()) take_end(turn, *end, record.body.subspan(sizeof *end));
  });
}

void Fences::fence_off_rank(Turn& turn, Rank rank) {
  const End end{End::Of::kRank, rank};
  if (ends_.knows(end)) return;
  ends_.fence_off_rank(rank);
  ranks_.each_server(turn, [&](Server& server) { server.fence_off_origin(rank); });
  ends_.add(end);
}

void Fences::fence_off_machine(Turn& turn, MachineId machine) {
  const End end{End::Of::kMachine, machine};
  if (machine == context_.self || context_.expelled || ends_.knows(end)) return;
  const auto is_there = [&](Rank rank) { return context_.directory.machine_of(rank) == machine; };
  ends_.fence_off_machine(machine);
  ranks_.each_server(turn, [&](Server& server) { server.fence_off_origins(is_there); });
  ends_.add(end);
  ranks_.each_server(turn, [&](Server& server) { server.origins_lost(is_there, Cause::kFailed); });
}

bool Fences::fence_here(Turn& turn, const wire::Revocation& revocation) {
  bool is_window = false;
  ranks_.each([&](const LocalRank& each) {
    if (!revocation.names(each.rank)) return;
    ranks_.with_server(turn, each.rank, [&](Server& server) {
      is_window |= server.revoke_window(each.rank, revocation.head.context);
    });
  });
  return is_window;
}

void Fences::fence_off_window(Turn& turn, const wire::Revocation& revocation) {
  const End end{End::Of::kWindow, revocation.head.context};
  if (!ends_.knows(end) && fence_here(turn, revocation)) ends_.add(end, revocation.encode());
}

void Fences::take_end(Turn& turn, const End& end, Bytes tail) {
  if (ends_.knows(end)) return;
  if (end.of == End::Of::kRank && ends_.is_rank(end.subject)) {
    fence_off_rank(turn, static_cast<Rank>(end.subject));
  } else if (end.of == End::Of::kMachine && end.subject < context_.directory.machines()) {
    fence_off_machine(turn, static_cast<MachineId>(end.subject));
  } else if (const auto revocation = wire::Revocation::decode(tail);
             end.of == End::Of::kWindow && revocation) {
    fence_here(turn, *revocation);
    ends_.add(end, tail);  // even with no such window here: a rank may pass the word on
    return context_.control.revocation_passed_on(*revocation);
  } else {
    return;
  }
  context_.control.end_passed_on(end);
}

}  // namespace tidelock::protocol::data
