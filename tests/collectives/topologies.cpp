// Cartesian, graph and distributed-graph topologies, and the neighbourhood collectives on them.
#include <algorithm>
#include <array>
#include <numeric>
#include <random>
#include <vector>

#include "collectives/forms.hpp"
#include "harness/check.h"

namespace {

using Ints = std::vector<int>;

int rank = 0;
int size = 0;

// The least difference between the largest and smallest of `count` factors, by trying them all.
int least_spread(int product, int count, int smallest, int largest) {
  if (count == 1) return std::max(largest, product) - std::min(smallest, product);
  int best = INT32_MAX;
  for (int factor = 1; factor <= product; ++factor) {
    if (product % factor != 0) continue;
    best = std::min(best, least_spread(product / factor, count - 1, std::min(smallest, factor),
                                       std::max(largest, factor)));
  }
  return best;
}

void check_dims() {
  for (int nodes = 1 + rank; nodes <= 1000; nodes += size) {
    for (int count = 1; count <= 4; ++count) {
      Ints dims(count);
      CHECK_MPI(MPI_Dims_create(nodes, count, dims.data()));
      CHECK_EQ(std::reduce(dims.begin(), dims.end(), 1, std::multiplies()), nodes);
      CHECK(std::ranges::is_sorted(dims, std::greater()));
      CHECK_EQ(dims.front() - dims.back(), least_spread(nodes, count, INT32_MAX, 0));
    }
  }
  Ints dims = {0, 3, 0};
  CHECK_MPI(MPI_Dims_create(60, 3, dims.data()));
  CHECK((dims == Ints{5, 3, 4}));
  dims = {0, 7, 0};
  CHECK_CLASS(MPI_Dims_create(60, 3, dims.data()), MPI_ERR_DIMS);
  CHECK((dims == Ints{0, 7, 0}));
  dims.assign(12, 0);
  CHECK_MPI(MPI_Dims_create(2095133040, 12, dims.data()));  // the int with the most divisors
  CHECK_EQ(dims.front(), 19);
}

// `their_slots[i]` is the slot in which source i sends to this rank.
void check_neighbours(MPI_Comm comm, const Ints& sources, const Ints& their_slots, int out) {
  const int in = static_cast<int>(sources.size());
  int me = 0;
  MPI_Comm_rank(comm, &me);
  Ints sent(out + 1);
  std::iota(sent.begin(), sent.end(), me * 100);
  const int most = std::max(in, out);
  const Ints ones(most, 1);
  const std::vector types(most, MPI_INT);
  Ints places(most);
  std::iota(places.begin(), places.end(), 0);
  std::vector<MPI_Aint> offsets;
  for (const int place : places) offsets.push_back(place * sizeof(int));

  for (int call = 0; call < 15; ++call) {
    const Form form = static_cast<Form>(call / 5);
    Ints got(in, -1);
    switch (call % 5) {
      case 0:
        CHECK_MPI(IN_FORM(form, Neighbor_allgather, Ineighbor_allgather, sent.data(), 1, MPI_INT,
                          got.data(), 1, MPI_INT, comm));
        break;
      case 1:
        CHECK_MPI(IN_FORM(form, Neighbor_allgatherv, Ineighbor_allgatherv, sent.data(), 1, MPI_INT,
                          got.data(), ones.data(), places.data(), MPI_INT, comm));
        break;
      case 2:
        CHECK_MPI(IN_FORM(form, Neighbor_alltoall, Ineighbor_alltoall, sent.data(), 1, MPI_INT,
                          got.data(), 1, MPI_INT, comm));
        break;
      case 3:
        CHECK_MPI(IN_FORM(form, Neighbor_alltoallv, Ineighbor_alltoallv, sent.data(), ones.data(),
                          places.data(), MPI_INT, got.data(), ones.data(), places.data(), MPI_INT,
                          comm));
        break;
      default:
        CHECK_MPI(IN_FORM(form, Neighbor_alltoallw, Ineighbor_alltoallw, sent.data(), ones.data(),
                          offsets.data(), types.data(), got.data(), ones.data(), offsets.data(),
                          types.data(), comm));
    }
    for (int i = 0; i < in; ++i) {
      const int slot = call % 5 < 2 ? 0 : their_slots[i];
      CHECK_EQ(got[i], sources[i] == MPI_PROC_NULL ? -1 : sources[i] * 100 + slot);
    }
  }
}

void check_subgrid(MPI_Comm grid, const Ints& dims, const Ints& coords) {
  const Ints remain = {1, 0, 1};
  MPI_Comm plane;
  CHECK_MPI(MPI_Cart_sub(grid, remain.data(), &plane));
  Ints members(dims[0] * dims[2]);
  CHECK_MPI(MPI_Allgather(&rank, 1, MPI_INT, members.data(), 1, MPI_INT, plane));
  for (int i = 0; i < dims[0] * dims[2]; ++i) {
    CHECK_EQ(members[i], (i / dims[2] * dims[1] + coords[1]) * dims[2] + i % dims[2]);
  }
  MPI_Comm_free(&plane);
}

void check_grid(const Ints& dims, const Ints& periods) {
  MPI_Comm created;
  CHECK_MPI(MPI_Cart_create(MPI_COMM_WORLD, 3, dims.data(), periods.data(), 0, &created));
  CHECK_EQ(created == MPI_COMM_NULL, rank >= dims[0] * dims[1] * dims[2]);
  if (created == MPI_COMM_NULL) return;
  MPI_Comm grid;
  MPI_Comm_dup(created, &grid);
  MPI_Comm_free(&created);

  std::array<Ints, 3> got = {Ints(3), Ints(3), Ints(3)};
  CHECK_MPI(MPI_Cart_get(grid, 3, got[0].data(), got[1].data(), got[2].data()));
  const Ints coords = {rank / dims[2] / dims[1], rank / dims[2] % dims[1], rank % dims[2]};
  CHECK(got[0] == dims && got[1] == periods && got[2] == coords);

  Ints sources(6);
  for (int slot = 0; slot < 6; ++slot) {
    const int axis = slot / 2;
    if (slot % 2 == 0) CHECK_MPI(MPI_Cart_shift(grid, axis, 1, &sources[slot], &sources[slot + 1]));
    Ints next = coords;
    next[axis] += slot % 2 * 2 - 1;
    const bool exists = periods[axis] != 0 || (next[axis] >= 0 && next[axis] < dims[axis]);
    int neighbour = MPI_PROC_NULL;
    CHECK_CLASS(MPI_Cart_rank(grid, next.data(), &neighbour), exists ? MPI_SUCCESS : MPI_ERR_ARG);
    next[axis] = (next[axis] + dims[axis]) % dims[axis];
    if (exists) CHECK_EQ(neighbour, (next[0] * dims[1] + next[1]) * dims[2] + next[2]);
    CHECK_EQ(sources[slot], neighbour);
  }
  check_neighbours(grid, sources, {1, 0, 3, 2, 5, 4}, 6);
  check_subgrid(grid, dims, coords);
  CHECK_CLASS(MPI_Cart_shift(grid, 3, 1, &sources[0], &sources[1]), MPI_ERR_ARG);
  CHECK_CLASS(MPI_Cart_coords(grid, size, 3, got[0].data()), MPI_ERR_RANK);
  CHECK_CLASS(MPI_Graph_neighbors_count(grid, 0, &sources[0]), MPI_ERR_TOPOLOGY);
  MPI_Comm_free(&grid);
}

// A ring of all ranks but the last.
void check_graph() {
  const int nodes = size - 1;
  Ints index;
  Ints edges;
  for (int node = 0; node < nodes; ++node) {
    edges.insert(edges.end(), {(node + 1) % nodes, (node + nodes - 1) % nodes});
    index.push_back(2 * node + 2);
  }
  MPI_Comm ring;
  CHECK_MPI(MPI_Graph_create(MPI_COMM_WORLD, nodes, index.data(), edges.data(), 1, &ring));
  CHECK_EQ(ring == MPI_COMM_NULL, rank == nodes);
  if (ring == MPI_COMM_NULL) return;
  Ints got_index(nodes);
  Ints got_edges(edges.size());
  CHECK_MPI(MPI_Graph_get(ring, nodes, 2 * nodes, got_index.data(), got_edges.data()));
  CHECK(got_index == index && got_edges == edges);
  Ints sources(2);
  CHECK_MPI(MPI_Graph_neighbors(ring, rank, 2, sources.data()));
  CHECK((sources == Ints{edges[2 * rank], edges[2 * rank + 1]}));
  check_neighbours(ring, sources, {1, 0}, 2);
  MPI_Comm_free(&ring);
}

// Random edges, loops and parallel ones included, each given by a random rank. An edge's weight is
// its number.
void check_distributed_graph() {
  std::mt19937 random(5);
  Ints from;
  Ints to;
  std::array<Ints, 3> given;
  for (int edge = 0; edge < 4 * size; ++edge) {
    from.push_back(static_cast<int>(random() % size));
    to.push_back(static_cast<int>(random() % size));
    if (static_cast<int>(random() % size) != rank) continue;
    given[0].push_back(from[edge]);
    given[1].push_back(to[edge]);
    given[2].push_back(edge);
  }
  const Ints degrees(given[0].size(), 1);
  MPI_Comm graph;
  CHECK_MPI(MPI_Dist_graph_create(
      MPI_COMM_WORLD, degrees.size(), given[0].data(), degrees.data(), given[1].data(),
      degrees.empty() ? MPI_WEIGHTS_EMPTY : given[2].data(), MPI_INFO_NULL, 0, &graph));
  int in = 0;
  int out = 0;
  int weighted = 0;
  CHECK_MPI(MPI_Dist_graph_neighbors_count(graph, &in, &out, &weighted));
  CHECK(weighted && in == std::ranges::count(to, rank) && out == std::ranges::count(from, rank));
  std::array<Ints, 4> lists = {Ints(in), Ints(in), Ints(out), Ints(out)};
  auto& [sources, in_edges, destinations, out_edges] = lists;
  CHECK_MPI(MPI_Dist_graph_neighbors(graph, in, sources.data(), in_edges.data(), out,
                                     destinations.data(), out_edges.data()));
  for (int i = 0; i < in; ++i) CHECK(from[in_edges[i]] == sources[i] && to[in_edges[i]] == rank);
  for (int i = 0; i < out; ++i) CHECK_EQ(to[out_edges[i]], destinations[i]);

  MPI_Comm adjacent;
  CHECK_MPI(MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, in, sources.data(), MPI_UNWEIGHTED, out,
                                           destinations.data(), MPI_UNWEIGHTED, MPI_INFO_NULL, 0,
                                           &adjacent));
  for (MPI_Comm comm : {graph, adjacent}) {
    Ints got(in);
    CHECK_MPI(MPI_Neighbor_alltoall(out_edges.data(), 1, MPI_INT, got.data(), 1, MPI_INT, comm));
    CHECK(got == in_edges);
    MPI_Comm_free(&comm);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  CHECK(size >= 12);
  check_dims();
  check_grid({3, 2, 2}, {0, 1, 0});
  check_grid({1, 2, 5}, {1, 0, 1});
  check_grid({4, 3, 1}, {1, 1, 0});
  check_graph();
  check_distributed_graph();
  const int too_many = size + 1;
  MPI_Comm none;
  CHECK_CLASS(MPI_Cart_create(MPI_COMM_WORLD, 1, &too_many, &too_many, 0, &none), MPI_ERR_ARG);
  puts("done");
  MPI_Finalize();
}
