// Graph topologies, in which every rank is given the whole graph.
#include "mpi/binding/api.hpp"
#include "mpi/topology/topology.hpp"

namespace tidelock::mpi::topology {
namespace {

const Topology& graph_of(MPI_Comm comm) { return topology_of(comm_of(comm), MPI_GRAPH); }

Topology checked_graph(const Comm& parent, int nodes, const int* index, const int* edges) {
  if (nodes > parent.size()) {
    throw Error(MPI_ERR_ARG, "the graph has {} nodes, but the group {}", nodes, parent.size());
  }
  Topology graph{.kind = MPI_GRAPH};
  int edge_count = 0;
  for (const int end : array_of(index, nodes, "index")) {
    if (end < edge_count) throw Error(MPI_ERR_ARG, "index falls from {} to {}", edge_count, end);
    graph.index.push_back(end);
    edge_count = end;
  }
  for (const int node : array_of(edges, edge_count, "edges")) {
    check_rank(node, nodes, MPI_ERR_ARG);
    graph.edges.push_back(node);
  }
  return graph;
}

std::span<const int> neighbours_of(const Topology& graph, int rank) {
  check_rank(rank, static_cast<int>(graph.index.size()));
  const int first = rank == 0 ? 0 : graph.index[rank - 1];
  return std::span(graph.edges).subspan(first, graph.index[rank] - first);
}

}  // namespace
}  // namespace tidelock::mpi::topology

namespace tidelock::api {

using namespace mpi;
using namespace mpi::topology;

void Graph_create(MPI_Comm comm_old, int nnodes, const int* index, const int* edges,
                  int /*reorder*/, MPI_Comm* comm_graph) {
  Comm& parent = intracomm_of(comm_old);
  Topology graph = checked_graph(parent, nnodes, index, edges);
  if (parent.rank() < nnodes) {
    const std::span<const int> neighbours = neighbours_of(graph, parent.rank());
    graph.sources.assign(neighbours.begin(), neighbours.end());
    graph.destinations = graph.sources;
  }
  *comm_graph = new_handle(first_ranks(parent, nnodes), std::move(graph));
}

void Graph_map(MPI_Comm comm, int nnodes, const int* index, const int* edges, int* newrank) {
  const Comm& parent = intracomm_of(comm);
  checked_graph(parent, nnodes, index, edges);
  *newrank = parent.rank() < nnodes ? parent.rank() : MPI_UNDEFINED;
}

void Graphdims_get(MPI_Comm comm, int* nnodes, int* nedges) {
  *nnodes = static_cast<int>(graph_of(comm).index.size());
  *nedges = static_cast<int>(graph_of(comm).edges.size());
}

void Graph_get(MPI_Comm comm, int maxindex, int maxedges, int* index, int* edges) {
  copy_out(graph_of(comm).index, maxindex, index, "index");
  copy_out(graph_of(comm).edges, maxedges, edges, "edges");
}

void Graph_neighbors_count(MPI_Comm comm, int rank, int* nneighbors) {
  *nneighbors = static_cast<int>(neighbours_of(graph_of(comm), rank).size());
}

void Graph_neighbors(MPI_Comm comm, int rank, int maxneighbors, int* neighbors) {
  copy_out(neighbours_of(graph_of(comm), rank), maxneighbors, neighbors, "neighbors");
}

}  // namespace tidelock::api
