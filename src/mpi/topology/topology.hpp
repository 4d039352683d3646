// The process topology that a communicator may carry.
#pragma once

#include <vector>

#include "mpi/creation/creation.hpp"

namespace tidelock::mpi {

struct Topology {
  int kind = MPI_UNDEFINED;  // MPI_CART, MPI_GRAPH or MPI_DIST_GRAPH

  // This rank's neighbours, in the order of the slots of a neighbourhood collective.
  std::vector<int> sources;
  std::vector<int> destinations;

  // MPI_CART
  std::vector<int> dims;
  std::vector<int> periods;

  // MPI_GRAPH, as the program gave it
  std::vector<int> index;
  std::vector<int> edges;

  // MPI_DIST_GRAPH
  bool weighted = false;
  std::vector<int> source_weights;
  std::vector<int> destination_weights;
};

namespace topology {

// Throws MPI_ERR_TOPOLOGY unless the communicator has a topology of that kind.
const Topology& topology_of(const Comm& comm, int kind);

// Gives the program a new communicator, which may be null, with a topology.
MPI_Comm new_handle(CommPtr comm, Topology topology);

// A communicator of the first `size` ranks, collectively. Ranks are never reordered: consecutive
// ones already share machines.
CommPtr first_ranks(Comm& parent, int size);

// An input array. Throws MPI_ERR_ARG if its length is negative or it is missing.
std::span<const int> array_of(const int* elements, int length, const char* name);

// Fills an output array with as many values as it has room for.
void copy_out(std::span<const int> values, int room, int* out, const char* name);

}  // namespace topology
}  // namespace tidelock::mpi
