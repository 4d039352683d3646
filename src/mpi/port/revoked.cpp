#include "mpi/port/revoked.hpp"

#include <map>
#include <unordered_set>

#include "mpi/port/channel.hpp"
#include "mpi/port/latest_contexts.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/reserve.hpp"

namespace tidelock::mpi::port {
namespace {

// Never destroyed: programs call MPI_Finalize from exit handlers.
auto& contexts = *new std::unordered_set<ContextId>;
auto& by_owner = *new std::multimap<ContextId, ContextId>;
auto& unanswered = *new std::unordered_set<ContextId>;

// Only what has ended here is forgotten, since a revocation can precede its communicator.
LatestContexts ended;          // their revocations may still be on the way
LatestContexts ended_revoked;  // their messages may be, and must be dropped

void send(wire::Kind kind, const wire::Revocation& revocation) {
  const Bytes runs = std::as_bytes(std::span(revocation.members));
  wire::Header header = wire::header_for<wire::RevokeContext>(my_rank(), my_rank(), runs.size());
  header.kind = kind;
  std::ranges::copy(runs, wire::put(begin_record(header), revocation.head));
  end_record();
  hurry();
}

}  // namespace

bool any_revoked() { return !contexts.empty(); }
bool revoked(ContextId context) { return any_revoked() && contexts.contains(context); }

bool note_revoked(const wire::RevokeContext& head) {
  if (contexts.contains(head.context)) return false;
  if (head.owner != 0) by_owner.emplace(head.owner, head.context);
  contexts.insert(head.context);
  return true;
}

void revoke(const wire::Revocation& revocation) {
  with_reserve([&] {
    if (!note_revoked(revocation.head)) return;
    send(wire::Kind::kRevokeContext, revocation);
    spread_own_news();
  });
}

void revoke(ContextId context) { revoke(wire::Revocation{{context}}); }

void revoke_here(ContextId context) {
  with_reserve([&] {
    if (note_revoked({context, context})) spread_own_news();
  });
}

void announce(const wire::Revocation& revocation) {
  unanswered.insert(revocation.head.context);
  send(wire::Kind::kAnnounceRevocation, revocation);
  wait_until([&] { return !unanswered.contains(revocation.head.context); });
}

void announce_to_all(ContextId context) {
  send(wire::Kind::kAnnounceRevocation, {{context, context}});
  wait_until_read();
}

void note_announced(ContextId context) { unanswered.erase(context); }

void note_context_ended(ContextId context) {
  const ContextId earlier = ended.push(context);
  if (!by_owner.contains(earlier)) return;
  const auto [first, last] = by_owner.equal_range(ended_revoked.push(earlier));
  for (auto each = first; each != last; ++each) contexts.erase(each->second);
  by_owner.erase(first, last);
}

}  // namespace tidelock::mpi::port
