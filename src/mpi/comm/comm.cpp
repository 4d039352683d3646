// The life of a communicator: its context, its handle and its errors.
#include "mpi/comm/comm.hpp"

#include <algorithm>

#include "mpi/core/error_codes.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/port/port.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::mpi {
namespace {

// The communicator of the latest error from a request, which may have outlived its handle.
CommPtr& blamed = *new CommPtr;

void predefine(MPI_Comm handle, const char* name, ContextId context, GroupPtr group) {
  auto comm = std::make_shared<Comm>(context, std::move(group));
  comm->handle = handle;
  comm->name = name;
  detail::comms.predefine(handle, std::move(comm));
}

}  // namespace

Comm::Comm(ContextId id, GroupPtr local, GroupPtr remote) : context(id) {
  set_groups(std::move(local), std::move(remote));
}

Comm::~Comm() {
  collectives.reset();
  on_comm_end(*this);
}

void Comm::set_groups(GroupPtr local, GroupPtr remote) {
  group = std::move(local);
  remote_group = std::move(remote);
  everyone = group;
  failed_.clear();
  failures_examined_ = 0;
  if (!inter()) return;
  everyone =
      local_first() ? concatenate(*group, *remote_group) : concatenate(*remote_group, *group);
}

// Looks through the new failures or through the members, whichever are fewer.
const std::vector<Rank>& Comm::failed() const {
  if (port::failures() - failures_examined_ > static_cast<std::size_t>(everyone->size())) {
    failed_.clear();
    for (int member = 0; member < everyone->size(); ++member) {
      if (port::failed(everyone->job_rank(member))) failed_.push_back(everyone->job_rank(member));
    }
    std::ranges::sort(failed_, {}, port::failure_number);
    failures_examined_ = port::failures();
  }
  for (; failures_examined_ < port::failures(); ++failures_examined_) {
    const Rank rank = port::failed_rank(failures_examined_ + 1);
    if (everyone->contains(rank)) failed_.push_back(rank);
  }
  return failed_;
}

GroupPtr concatenate(const Group& first, const Group& second) {
  std::vector<Rank> members = first.members();
  const std::vector<Rank> more = second.members();
  members.insert(members.end(), more.begin(), more.end());
  return Group::of(std::move(members));
}

Comm& intracomm_of(MPI_Comm handle) {
  Comm& comm = comm_of(handle);
  if (comm.inter()) throw Error(MPI_ERR_COMM, "this call does not take an intercommunicator");
  return comm;
}

Comm& intercomm_of(MPI_Comm handle) {
  Comm& comm = comm_of(handle);
  if (!comm.inter()) throw Error(MPI_ERR_COMM, "this call needs an intercommunicator");
  return comm;
}

void create_predefined_comms() {
  const wire::IdRange ids = wire::ids_of(port::world_start());
  predefine(MPI_COMM_WORLD, "MPI_COMM_WORLD", ids.first + ids.size - 1, Group::world());
  predefine(MPI_COMM_SELF, "MPI_COMM_SELF", fresh_contexts(1), Group::strided(port::my_rank(), 1));
}

MPI_Comm new_handle(CommPtr comm) {
  if (!comm) return MPI_COMM_NULL;
  Comm& object = *comm;
  object.handle = detail::comms.insert(std::move(comm));
  return object.handle;
}

void free_handle(MPI_Comm handle) {
  Comm& comm = comm_of(handle);
  if (handle != MPI_COMM_WORLD && handle != MPI_COMM_SELF) comm.attributes.clear(handle);
  detail::comms.erase(handle);
}

void throw_on(Comm& comm, Error error) {
  blamed = comm.shared_from_this();
  throw error.on(comm.handle);
}

HandlerCall raise(MPI_Comm handle, const Error& error) {
  const CommPtr owner = std::move(blamed);
  // A call that fails at once takes no input, and the program may repeat it until it is revoked.
  if (phase == Phase::kRunning && is_fault_class(error.error_class())) port::poll();
  const Comm* comm = owner && owner->handle == handle && handle != MPI_COMM_NULL
                         ? owner.get()
                         : detail::comms.find(handle);
  return comm != nullptr ? comm->errhandler.raise(handle, error) : raise_unattached(error);
}

// The last of a rank's ids is kept for MPI_COMM_WORLD.
ContextId fresh_contexts(std::uint32_t count) {
  static ContextId used = 0;
  const wire::IdRange own = wire::ids_of(port::my_rank());
  if (count >= own.size - used)
    port::abort_job(1, "a rank has used up its ids for communicators", false);
  return own.first + std::exchange(used, used + count);
}

}  // namespace tidelock::mpi
