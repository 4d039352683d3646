// Joining two groups in an intercommunicator, and merging them.
#include <algorithm>

#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/creation/meeting.hpp"
#include "mpi/message/connections.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/letter.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi {
namespace {

// The leaders swap a fresh context, and their groups with their names. Returns what this leader
// tells its group: the lower context as the flags, and as the entries the remote group and its
// name.
Ballot meet_remote_leader(const Comm& team, std::uint64_t name, const Comm& bridge,
                          int remote_leader, int tag) {
  const Group& local = *team.group;
  message::Route to = message::route_to(bridge, remote_leader, tag);
  if (to.peer == message::kNoPeer) throw Error(MPI_ERR_RANK, "the remote leader is MPI_PROC_NULL");
  if (local.contains(to.peer)) throw Error(MPI_ERR_RANK, "the remote leader is in the local group");
  message::Route from = message::route_from(bridge, remote_leader, tag);
  to.envelope.channel = from.envelope.channel = Channel::kLeaders;

  std::vector<std::uint64_t> mine{fresh_contexts(2), name};
  std::ranges::copy(local.members(), std::back_inserter(mine));
  // The remote group may have ranks that have yet to be started.
  const std::size_t most = port::ranks_so_far() + port::slots();
  // They outlive a revocation, so that the other leader's call meets this one and not the next.
  const auto receive =
      message::Letter<message::Receive>::post(from, std::vector<std::uint64_t>(most + 2));
  const auto send = message::Letter<message::Send>::post(to, mine);
  const auto swapped = [&] { return receive->done() && send->done(); };
  message::wait_for(*receive, [&] { return swapped() || port::revoked(team.context); });
  if (!swapped()) throw message::obstacle(team.context, message::kAnyPeer).value();
  receive->wait();
  send->wait();

  std::vector<std::uint64_t>& theirs = receive->words;
  theirs.resize(status_bytes(receive->status) / sizeof(theirs[0]));
  Ballot ballot{.flags = std::min(mine[0], theirs[0]),
                .entries = as_entries({theirs.begin() + 2, theirs.end()})};
  ballot.entries.push_back({static_cast<Member>(ballot.entries.size()),
                            static_cast<std::int32_t>(theirs[1] >> 32),
                            static_cast<std::int32_t>(theirs[1])});
  return ballot;
}

std::uint64_t take_name(Ballot& ballot) {
  const Ballot::Entry last = ballot.entries.back();
  ballot.entries.pop_back();
  return static_cast<std::uint64_t>(last.first) << 32 | static_cast<std::uint32_t>(last.second);
}

// A leader that fails to meet the other passes on the class of its error, in place of the group.
Ballot lead(const Comm& local, std::uint64_t name, MPI_Comm bridge, int remote_leader, int tag,
            std::optional<Error>& failure) {
  try {
    return meet_remote_leader(local, name, comm_of(bridge), remote_leader, tag);
  } catch (const Error& error) {
    failure = error;
    return {.flags = kNoContext, .entries = {{0, error.error_class(), 0}}};
  }
}

}  // namespace

void check_leader(const Group& local, int leader) {
  check_rank(leader, local.size(), MPI_ERR_RANK, "leader");
}

std::vector<Ballot::Entry> as_entries(const std::vector<Rank>& remote) {
  std::vector<Ballot::Entry> entries;
  entries.reserve(remote.size());
  for (Member i = 0; i < remote.size(); ++i)
    entries.push_back({i, static_cast<std::int32_t>(remote[i]), 0});
  return entries;
}

GroupPtr remote_group_in(const Ballot& decision, const Group& local) {
  std::vector<Rank> members;
  for (const Ballot::Entry& entry : decision.entries) {
    members.push_back(entry.first);
    if (!local.contains(entry.first)) continue;
    throw Error(MPI_ERR_COMM, "{} is in both groups", port::label_of(entry.first));
  }
  return Group::of(std::move(members));
}

}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Intercomm_create(MPI_Comm local_comm, int local_leader, MPI_Comm peer_comm, int remote_leader,
                      int tag, MPI_Comm* newintercomm) {
  Comm& local = intracomm_of(local_comm);
  check_leader(*local.group, local_leader);
  *newintercomm = MPI_COMM_NULL;
  message::begin_call();
  const std::uint64_t name =
      message::mixed(message::mixed(local.context) + ++local.intercomms_begun);
  std::optional<Error> failure;
  Ballot ballot;
  if (local.rank() == local_leader)
    ballot = lead(local, name, peer_comm, remote_leader, tag, failure);
  std::uint64_t remote_name = 0;
  CommPtr child;
  try {
    ballot = agree_to_create(local, std::move(ballot));
    if (failure) throw Error(*failure);
    if (ballot.flags == kNoContext) {
      throw Error(ballot.entries[0].first, "the leader could not reach the remote leader");
    }
    remote_name = take_name(ballot);
    child = child_of(local, ballot.flags, local.group, remote_group_in(ballot, *local.group));
  } catch (const Error& error) {
    stay_away(name, error);
    throw;
  }
  meet(*child, name, remote_name);
  message::connections::connect(*child);
  *newintercomm = new_handle(std::move(child));
}

void Intercomm_merge(MPI_Comm intercomm, int high, MPI_Comm* newintracomm) {
  Comm& parent = intercomm_of(intercomm);
  *newintracomm = MPI_COMM_NULL;
  // Each side clears its own bit to say that it is high.
  constexpr std::uint64_t kFirst = 1;
  constexpr std::uint64_t kSecond = 2;
  const bool first = parent.local_first();
  Ballot ballot;
  if (high != 0) ballot.flags = first ? ~kFirst : ~kSecond;
  const Ballot decision = agree_to_create(parent, std::move(ballot));
  GroupPtr merged = parent.everyone;
  if ((decision.flags & (kFirst | kSecond)) == kSecond) {
    merged = first ? concatenate(*parent.remote_group, *parent.group)
                   : concatenate(*parent.group, *parent.remote_group);
  }
  *newintracomm = new_handle(child_of(parent, decision.context, std::move(merged)));
}

}  // namespace tidelock::api
