// Communicators made from groups alone, with no parent.
#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/creation/meeting.hpp"
#include "mpi/creation/subgroup.hpp"
#include "mpi/message/connections.hpp"
#include "mpi/message/word.hpp"

namespace tidelock::mpi {
namespace {

// Stands in for the parent, so that these calls work when MPI_COMM_WORLD is revoked.
Comm& origin() {
  static const CommPtr& comm =
      *new CommPtr(std::make_shared<Comm>(kParentlessContext, Group::world()));
  return *comm;
}

// Calls build(Comm&) to finish a communicator of `group`. Its errors go to `handler`.
template <class Build>
MPI_Comm create(MPI_Group group, MPI_Info info, MPI_Errhandler handler, Build build) {
  if (group == MPI_GROUP_EMPTY) return MPI_COMM_NULL;
  const auto comm = std::make_shared<Comm>(kNoContext, group_of(group));
  comm->errhandler.set(MPI_COMM_NULL, handler);
  MPI_Comm handle = new_handle(comm);
  try {
    if (comm->rank() == MPI_UNDEFINED) throw Error(MPI_ERR_GROUP, "this rank is not in the group");
    apply_hints(*comm, info_of(info));
    build(*comm);
    if (comm->context != kNoContext) message::connections::connect(*comm);
  } catch (const Error& error) {
    free_handle(handle);
    throw_on(*comm, error);
  }
  if (comm->context != kNoContext) return handle;
  free_handle(handle);
  return MPI_COMM_NULL;
}

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Comm_create_from_group(MPI_Group group, const char* stringtag, MPI_Info info,
                            MPI_Errhandler errhandler, MPI_Comm* newcomm) {
  *newcomm = MPI_COMM_NULL;
  *newcomm = create(group, info, errhandler, [&](Comm& comm) {
    comm.context = context_for(origin(), comm.group, &deref(stringtag, "stringtag"));
  });
}

// Each leader tells its group who the others are, and then both groups agree together.
void Intercomm_create_from_groups(MPI_Group local_group, int local_leader, MPI_Group remote_group,
                                  int /*remote_leader*/, const char* stringtag, MPI_Info info,
                                  MPI_Errhandler errhandler, MPI_Comm* newintercomm) {
  *newintercomm = MPI_COMM_NULL;
  *newintercomm = create(local_group, info, errhandler, [&](Comm& comm) {
    const std::string tag = &deref(stringtag, "stringtag");
    check_leader(*comm.group, local_leader);
    Ballot ballot;
    if (comm.rank() == local_leader) ballot.entries = as_entries(group_of(remote_group)->members());
    const std::uint64_t ours = name_of(*comm.group, tag);
    const Ballot briefing = confer(origin(), comm.group, std::move(ballot), {ours});
    if (briefing.entries.empty()) {
      const std::optional<Error> error = absence(briefing, *comm.group);
      if (!error) return;
      stay_away(ours, *error);  // for good: this group can never again make a communicator
      throw Error(*error);
    }
    comm.set_groups(comm.group, remote_group_in(briefing, *comm.group));
    const std::uint64_t theirs = name_of(*comm.remote_group, tag);
    const std::uint64_t both = message::mixed(ours) + message::mixed(theirs);
    comm.context = context_for(origin(), comm.everyone, {both, ours, theirs});
  });
}

}  // namespace tidelock::api
