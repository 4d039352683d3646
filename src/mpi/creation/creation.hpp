// What the constructors of communicators share. Each is one agreement, whose decision names the new
// context, so it succeeds at every survivor or at none.
#pragma once

#include "mpi/comm/comm.hpp"
#include "mpi/message/agreement.hpp"

namespace tidelock::mpi {

// These four are collective over `parent` and wait. They succeed at all survivors or
// throw MPIX_ERR_PROC_FAILED at all, unless `parent` is revoked meanwhile. The result has the
// parent's error handler, and no handle, attribute or topology.
CommPtr duplicate(Comm& parent);
// Fails at all survivors, too, if any of them brings an error from an earlier step.
CommPtr duplicate_unless(Comm& parent, const std::optional<Error>& error);
// Ranks pass the same group or disjoint ones. Null for a rank outside the group that it passed.
CommPtr create_from_group(Comm& parent, GroupPtr group);
// Null where `color` is MPI_UNDEFINED.
CommPtr split(Comm& parent, int color, int key);

// For a ballot: the places of job ranks in `comm.everyone`, sorted.
std::vector<Member> as_members(const Comm& comm, std::span<const Rank> ranks);

// The error for a decision that lacks some of `members`, if it does.
std::optional<Error> absence(const Ballot& decision, const Group& members);

// Waits for the decision. Throws unless all of `members` took part.
Ballot unanimous(Agreement& agreement, const Group& members);

// A round among everyone. Throws unless all of them took part.
Ballot agree_to_create(Comm& parent, Ballot ballot = {});

void check_leader(const Group& local, int leader);
// How a leader tells its group of the remote group. The second throws if the two overlap.
std::vector<Ballot::Entry> as_entries(const std::vector<Rank>& remote);
GroupPtr remote_group_in(const Ballot& decision, const Group& local);

// A communicator with the parent's error handler.
CommPtr child_of(const Comm& parent, ContextId context, GroupPtr local, GroupPtr remote = nullptr);

// A nonblocking constructor. The program has the handle at once, and loses it if this fails.
class PendingCreation : public Agreement {
 public:
  explicit PendingCreation(Comm& parent);
  void on_free() override;

  const CommPtr child;  // starts with the parent's groups and no context
};

}  // namespace tidelock::mpi
