// Distributed graph topologies, in which each rank knows only its own edges.
#include <algorithm>

#include "mpi/binding/api.hpp"
#include "mpi/collective/algorithm/routing.hpp"
#include "mpi/collective/forms.hpp"
#include "mpi/topology/topology.hpp"

namespace tidelock::mpi::topology {
namespace {

std::vector<int> checked_ranks(const Comm& comm, const int* ranks, int count, const char* name) {
  for (const int rank : array_of(ranks, count, name)) check_rank(rank, comm.size());
  return {ranks, ranks + count};
}

// All 1 for MPI_UNWEIGHTED.
std::vector<int> checked_weights(const int* weights, int count) {
  if (weights == MPI_UNWEIGHTED) return std::vector<int>(count, 1);  // NOLINT(modernize-return-*)
  if (weights == MPI_WEIGHTS_EMPTY) weights = nullptr;
  for (const int weight : array_of(weights, count, "weights")) {
    if (weight < 0) throw Error(MPI_ERR_ARG, "weight {} is negative", weight);
  }
  return {weights, weights + count};
}

// One end of an edge, as the rank at that end is told of it.
struct EdgeEnd {
  int other;
  int weight;
  int outgoing;
};

collective::Parcels address_edges(const Comm& comm, int n, const int* sources, const int* degrees,
                                  const int* destinations, const int* weights) {
  const std::vector<int> from = checked_ranks(comm, sources, n, "sources");
  int edges = 0;
  for (const int degree : array_of(degrees, n, "degrees")) {
    if (degree < 0 || __builtin_add_overflow(edges, degree, &edges)) {
      throw Error(MPI_ERR_ARG, "degree {} is negative or too large", degree);
    }
  }
  const std::vector<int> to = checked_ranks(comm, destinations, edges, "destinations");
  const std::vector<int> weight = checked_weights(weights, edges);

  collective::Parcels parcels;
  const auto tell = [&](int rank, EdgeEnd end) {
    std::memcpy(parcels.add({comm.rank(), rank, sizeof end}).data(), &end, sizeof end);
  };
  for (int i = 0, edge = 0; i < n; ++i) {
    for (const int last = edge + degrees[i]; edge < last; ++edge) {
      tell(from[i], {to[edge], weight[edge], 1});
      tell(to[edge], {from[i], weight[edge], 0});
    }
  }
  return parcels;
}

// In order of the ranks that gave them, so that both ends list parallel edges alike.
void add_edges(Topology& graph, const collective::Parcels& parcels) {
  std::vector<std::pair<int, EdgeEnd>> ends;
  parcels.for_each([&](collective::Parcels::Label label, Bytes contents) {
    std::memcpy(&ends.emplace_back(label.from, EdgeEnd{}).second, contents.data(), sizeof(EdgeEnd));
  });
  std::ranges::stable_sort(ends, {}, &std::pair<int, EdgeEnd>::first);
  for (const auto& [giver, end] : ends) {
    (end.outgoing != 0 ? graph.destinations : graph.sources).push_back(end.other);
    (end.outgoing != 0 ? graph.destination_weights : graph.source_weights).push_back(end.weight);
  }
}

}  // namespace
}  // namespace tidelock::mpi::topology

namespace tidelock::api {

using namespace mpi;
using namespace mpi::topology;

void Dist_graph_create(MPI_Comm comm_old, int n, const int* sources, const int* degrees,
                       const int* destinations, const int* weights, MPI_Info info, int /*reorder*/,
                       MPI_Comm* comm_dist_graph) {
  Comm& parent = intracomm_of(comm_old);
  info_of(info);
  collective::Parcels parcels = address_edges(parent, n, sources, degrees, destinations, weights);
  *comm_dist_graph = MPI_COMM_NULL;
  Topology graph{.kind = MPI_DIST_GRAPH, .weighted = weights != MPI_UNWEIGHTED};
  // The routing can fail at some ranks only, so the agreement comes after it.
  std::optional<Error> error;
  attempt(error, [&] {
    collective::run(parent,
                    [&](collective::Exchange& exchange) { return deliver(exchange, parcels); });
    add_edges(graph, parcels);
  });
  *comm_dist_graph = new_handle(duplicate_unless(parent, error), std::move(graph));
}

void Dist_graph_create_adjacent(MPI_Comm comm_old, int indegree, const int* sources,
                                const int* sourceweights, int outdegree, const int* destinations,
                                const int* destweights, MPI_Info info, int /*reorder*/,
                                MPI_Comm* comm_dist_graph) {
  Comm& parent = intracomm_of(comm_old);
  info_of(info);
  Topology graph{};
  std::optional<Error> error;
  try {
    graph = {.kind = MPI_DIST_GRAPH,
             .sources = checked_ranks(parent, sources, indegree, "sources"),
             .destinations = checked_ranks(parent, destinations, outdegree, "destinations"),
             .weighted = sourceweights != MPI_UNWEIGHTED || destweights != MPI_UNWEIGHTED,
             .source_weights = checked_weights(sourceweights, indegree),
             .destination_weights = checked_weights(destweights, outdegree)};
  } catch (const std::bad_alloc&) {
    error = Error(MPI_ERR_NO_MEM, "no memory for the edges");
  }
  *comm_dist_graph = new_handle(duplicate_unless(parent, error), std::move(graph));
}

void Dist_graph_neighbors_count(MPI_Comm comm, int* indegree, int* outdegree, int* weighted) {
  const Topology& graph = topology_of(comm_of(comm), MPI_DIST_GRAPH);
  *indegree = static_cast<int>(graph.sources.size());
  *outdegree = static_cast<int>(graph.destinations.size());
  *weighted = graph.weighted ? 1 : 0;
}

void Dist_graph_neighbors(MPI_Comm comm, int maxindegree, int* sources, int* sourceweights,
                          int maxoutdegree, int* destinations, int* destweights) {
  const Topology& graph = topology_of(comm_of(comm), MPI_DIST_GRAPH);
  copy_out(graph.sources, maxindegree, sources, "sources");
  copy_out(graph.destinations, maxoutdegree, destinations, "destinations");
  const auto copy_weights = [&](const std::vector<int>& weights, int room, int* out) {
    if (!graph.weighted || out == MPI_UNWEIGHTED) return;
    copy_out(weights, room, out == MPI_WEIGHTS_EMPTY ? nullptr : out, "weights");
  };
  copy_weights(graph.source_weights, maxindegree, sourceweights);
  copy_weights(graph.destination_weights, maxoutdegree, destweights);
}

}  // namespace tidelock::api
