// What the three kinds of topology share.
#include "mpi/topology/topology.hpp"

#include <algorithm>

#include "mpi/binding/api.hpp"

namespace tidelock::mpi::topology {

const Topology& topology_of(const Comm& comm, int kind) {
  if (!comm.topology || comm.topology->kind != kind) {
    throw Error(
        MPI_ERR_TOPOLOGY, "the communicator has no {} topology",
        kind == MPI_CART ? "Cartesian" : (kind == MPI_GRAPH ? "graph" : "distributed graph"));
  }
  return *comm.topology;
}

MPI_Comm new_handle(CommPtr comm, Topology topology) {
  if (comm) comm->topology = std::make_shared<const Topology>(std::move(topology));
  return mpi::new_handle(std::move(comm));
}

CommPtr first_ranks(Comm& parent, int size) {
  std::vector<Rank> members = parent.group->members();
  members.resize(size);
  return create_from_group(parent, Group::of(std::move(members)));
}

std::span<const int> array_of(const int* elements, int length, const char* name) {
  if (length < 0) throw Error(MPI_ERR_ARG, "the length of {}, {}, is negative", name, length);
  if (length > 0) deref(elements, name);
  return {elements, static_cast<std::size_t>(length)};
}

void copy_out(std::span<const int> values, int room, int* out, const char* name) {
  const int count = std::min(room, static_cast<int>(values.size()));
  std::copy_n(values.begin(), array_of(out, count, name).size(), out);
}

}  // namespace tidelock::mpi::topology

namespace tidelock::api {

void Topo_test(MPI_Comm comm, int* status) {
  const auto& topology = mpi::comm_of(comm).topology;
  *status = topology ? topology->kind : MPI_UNDEFINED;
}

}  // namespace tidelock::api
