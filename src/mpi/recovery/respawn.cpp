// Starting failed ranks' programs again, and making a rank fail.
#include <mpi-ext.h>

#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/creation/new_world.hpp"
#include "mpi/message/connections.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/account.hpp"

namespace tidelock::mpi {
namespace {

Ballot known_failures(const Comm& comm) { return {.failed = as_members(comm, comm.failed())}; }

// It is also the root of the agreements' tree, so it is the first to know what they decide.
Member first_survivor(const std::vector<Member>& failed) {
  Member member = 0;
  while (member < failed.size() && failed[member] == member) ++member;
  return member;
}

port::WorldRequest request_for(const Group& group, const std::vector<Member>& failed) {
  port::WorldRequest request{.group = group.members()};
  std::erase_if(request.group, port::failed);
  for (const Member member : failed) {
    const Rank rank = group.job_rank(static_cast<int>(member));
    if (!port::failed(rank)) throw message::absence_of(rank);
    request.like.push_back(rank);
  }
  return request;
}

GroupPtr with_new_ranks(const Group& group, const std::vector<Member>& failed, Rank first_new) {
  std::vector<Rank> members = group.members();
  for (const Member member : failed) members[member] = first_new++;
  return Group::of(std::move(members));
}

// If the asker is lost, the agreement that finds so also serves as the first of another attempt.
CommPtr respawn(Comm& comm) {
  Agreement all_have_come;
  all_have_come.start(comm, kRecoverySeries, comm.everyone, known_failures(comm));
  all_have_come.wait();
  Ballot decision = std::move(all_have_come.decision);
  if (decision.failed.empty()) return child_of(comm, decision.context, comm.group);
  while (true) {
    const WorldAttempt world{
        .comm = comm,
        .call = all_have_come.number,
        .context = decision.context,
        .asker = first_survivor(decision.failed),
        .takes_over = true,
        .no_room = MPIX_ERR_NO_SPARE,
        .request = [&] { return request_for(*comm.group, decision.failed); },
        .members = [&](Rank first) { return with_new_ranks(*comm.group, decision.failed, first); }};
    WorldAttempt::Outcome outcome = world.run(known_failures(comm));
    if (outcome.error) throw *std::move(outcome.error);
    if (outcome.first) {
      CommPtr whole = child_of(comm, world.context, world.members(*outcome.first));
      message::connections::connect(*whole);
      return whole;
    }
    decision = std::move(outcome.decision);
  }
}

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Comm_respawn(MPI_Comm comm, MPI_Comm* newcomm) {
  const port::Spending spending(port::Use::kRecovering);
  const CommPtr old = intracomm_of(comm).shared_from_this();
  *newcomm = MPI_COMM_NULL;
  message::begin_call();
  port::poll();
  const CommPtr whole = respawn(*old);
  whole->name = old->name;
  *newcomm = new_handle(whole);
}

void Comm_get_respawned(MPI_Comm* newcomm) { *newcomm = respawned_comm(); }

void Comm_evict(MPI_Comm comm, int rank) {
  const Group& peers = comm_of(comm).peers();
  check_rank(rank, peers.size());
  const Rank peer = peers.job_rank(rank);
  port::poll();
  if (auto error = message::obstacle(kNoContext, message::kAnyPeer)) throw *std::move(error);
  if (!port::failed(peer)) port::evict(peer);
}

}  // namespace tidelock::api
