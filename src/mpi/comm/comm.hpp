// Communicators, and the lookup from their handles.
#pragma once

#include <mpi.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "mpi/core/attributes.hpp"
#include "mpi/core/errhandler.hpp"
#include "mpi/core/group.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/core/info.hpp"

namespace tidelock::mpi {

inline constexpr ContextId kNoContext = 0;
inline constexpr ContextId kParentlessContext = 2;  // for constructors that take only groups

struct Topology;
struct CollectiveState;
struct SendBuffer;
struct Connection;

struct Comm : std::enable_shared_from_this<Comm> {
  // `remote` is null unless it is an intercommunicator.
  Comm(ContextId id, GroupPtr local, GroupPtr remote = nullptr);
  ~Comm();
  Comm(const Comm&) = delete;
  Comm& operator=(const Comm&) = delete;

  int rank() const { return group->my_rank(); }
  int size() const { return group->size(); }
  bool inter() const { return remote_group != nullptr; }
  // The group that the ranks in a send or receive refer to.
  const Group& peers() const { return inter() ? *remote_group : *group; }

  // Whether `everyone` starts with the local group.
  bool local_first() const {
    return !inter() || remote_group->size() == 0 || group->job_rank(0) < remote_group->job_rank(0);
  }

  // Job ranks of the members of either group that are known to have failed, in the order heard.
  const std::vector<Rank>& failed() const;

  void set_groups(GroupPtr local, GroupPtr remote);

  // These four never change, once the call that creates the communicator has completed.
  ContextId context;
  GroupPtr group;
  GroupPtr remote_group;
  // Both groups, in an order that is the same at every member.
  GroupPtr everyone;

  MPI_Comm handle = MPI_COMM_NULL;  // null for one that the library keeps to itself
  ErrhandlerSlot errhandler;
  Attributes attributes;
  std::string name;
  Info hints;
  std::size_t acknowledged = 0;  // how many of failed() the program has acknowledged

  std::shared_ptr<const Topology> topology;  // a duplicate shares it
  std::shared_ptr<CollectiveState> collectives;
  std::uint64_t collective_sequence = 0;
  std::uint64_t intercomms_begun = 0;  // with this as the local communicator
  std::shared_ptr<SendBuffer> send_buffer;
  std::shared_ptr<Connection> connection;  // null if all members are of one world

 private:
  mutable std::vector<Rank> failed_;
  mutable std::size_t failures_examined_ = 0;
};

using CommPtr = std::shared_ptr<Comm>;

// Ends the messages and agreements of a communicator. The layer that carries them sets it.
inline void (*on_comm_end)(const Comm& comm) = nullptr;

namespace detail {
// Never destroyed, because ending a communicator sends messages.
inline auto& comms = *new HandleTable<MPI_Comm, Comm>(MPI_COMM_NULL, MPI_ERR_COMM, "communicator");
}  // namespace detail

// These throw MPI_ERR_COMM for a bad handle, or one of the wrong kind.
inline Comm& comm_of(MPI_Comm handle) { return detail::comms.get(handle); }
Comm& intracomm_of(MPI_Comm handle);
Comm& intercomm_of(MPI_Comm handle);

// For one that has a handle. Unlike shared_from_this(), it takes no locked instruction in a process
// of one thread, which would wait for the last message's stores to reach another core.
inline const CommPtr& share(const Comm& comm) { return detail::comms.share(comm.handle); }

void create_predefined_comms();

// The members of two disjoint groups.
GroupPtr concatenate(const Group& first, const Group& second);

// Gives a communicator to the program. MPI_COMM_NULL for a null pointer.
MPI_Comm new_handle(CommPtr comm);

// Runs the delete callbacks of a communicator's attributes, and ends its handle.
void free_handle(MPI_Comm handle);

// Keeps the hints that Tidelock knows.
void apply_hints(Comm& comm, const Info& info);

// Throws `error` for the handler of `comm`, even if the program has freed its handle.
[[noreturn]] void throw_on(Comm& comm, Error error);

// Returns the first of `count` consecutive contexts that nobody in the job has used, or will.
ContextId fresh_contexts(std::uint32_t count);

}  // namespace tidelock::mpi
