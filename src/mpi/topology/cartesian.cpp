// Cartesian topologies. Ranks fill the grid in row-major order.
#include "mpi/binding/api.hpp"
#include "mpi/topology/topology.hpp"

namespace tidelock::mpi::topology {
namespace {

const Topology& grid_of(MPI_Comm comm) { return topology_of(comm_of(comm), MPI_CART); }

int dimensions(const Topology& grid) { return static_cast<int>(grid.dims.size()); }

// Checks that the grid fits the communicator.
int ranks_in(std::span<const int> dims, const Comm& comm) {
  std::int64_t ranks = 1;
  for (const int extent : dims) {
    if (extent <= 0) throw Error(MPI_ERR_DIMS, "a dimension's size, {}, is not positive", extent);
    ranks *= extent;
    if (ranks > comm.size()) {
      throw Error(MPI_ERR_ARG, "the grid has more ranks than the group's {}", comm.size());
    }
  }
  return static_cast<int>(ranks);
}

std::span<const int> dims_of(const int* dims, int ndims) {
  if (ndims < 0) throw Error(MPI_ERR_DIMS, "the number of dimensions, {}, is negative", ndims);
  return array_of(dims, ndims, "dims");
}

std::vector<int> coordinates(const Topology& grid, int rank) {
  std::vector<int> coords(grid.dims.size());
  for (std::size_t axis = coords.size(); axis-- > 0; rank /= grid.dims[axis]) {
    coords[axis] = rank % grid.dims[axis];
  }
  return coords;
}

// Wraps a coordinate round a periodic axis. Negative if it is off the grid.
int on_axis(const Topology& grid, int axis, std::int64_t coord) {
  const int extent = grid.dims[axis];
  if (grid.periods[axis] != 0) return static_cast<int>((coord % extent + extent) % extent);
  return coord >= 0 && coord < extent ? static_cast<int>(coord) : -1;
}

int shifted(const Topology& grid, int rank, int axis, std::int64_t distance) {
  int stride = 1;
  for (int later = axis + 1; later < dimensions(grid); ++later) stride *= grid.dims[later];
  const int from = rank / stride % grid.dims[axis];
  const int to = on_axis(grid, axis, from + distance);
  return to < 0 ? MPI_PROC_NULL : rank + (to - from) * stride;
}

MPI_Comm with_grid(CommPtr comm, Topology grid) {
  grid.kind = MPI_CART;
  for (int axis = 0; comm && axis < dimensions(grid); ++axis) {
    grid.sources.push_back(shifted(grid, comm->rank(), axis, -1));
    grid.sources.push_back(shifted(grid, comm->rank(), axis, 1));
  }
  grid.destinations = grid.sources;
  return new_handle(std::move(comm), std::move(grid));
}

}  // namespace
}  // namespace tidelock::mpi::topology

namespace tidelock::api {

using namespace mpi;
using namespace mpi::topology;

void Cart_create(MPI_Comm comm_old, int ndims, const int* dims, const int* periods, int /*reorder*/,
                 MPI_Comm* comm_cart) {
  *comm_cart = MPI_COMM_NULL;
  Comm& parent = intracomm_of(comm_old);
  const int ranks = ranks_in(dims_of(dims, ndims), parent);
  Topology grid{.dims = {dims, dims + ndims}};
  for (const int period : array_of(periods, ndims, "periods")) grid.periods.push_back(period != 0);
  *comm_cart = with_grid(first_ranks(parent, ranks), std::move(grid));
}

void Cart_map(MPI_Comm comm, int ndims, const int* dims, const int* /*periods*/, int* newrank) {
  const Comm& parent = intracomm_of(comm);
  *newrank = parent.rank() < ranks_in(dims_of(dims, ndims), parent) ? parent.rank() : MPI_UNDEFINED;
}

void Cartdim_get(MPI_Comm comm, int* ndims) { *ndims = dimensions(grid_of(comm)); }

void Cart_coords(MPI_Comm comm, int rank, int maxdims, int* coords) {
  const Topology& grid = grid_of(comm);
  check_rank(rank, comm_of(comm).size());
  if (maxdims < dimensions(grid)) {
    throw Error(MPI_ERR_ARG, "maxdims is {}, but the grid has {} dimensions", maxdims,
                dimensions(grid));
  }
  copy_out(coordinates(grid, rank), maxdims, coords, "coords");
}

void Cart_get(MPI_Comm comm, int maxdims, int* dims, int* periods, int* coords) {
  Cart_coords(comm, comm_of(comm).rank(), maxdims, coords);
  copy_out(grid_of(comm).dims, maxdims, dims, "dims");
  copy_out(grid_of(comm).periods, maxdims, periods, "periods");
}

void Cart_rank(MPI_Comm comm, const int* coords, int* rank) {
  const Topology& grid = grid_of(comm);
  int result = 0;
  for (int axis = 0; const int given : array_of(coords, dimensions(grid), "coords")) {
    const int coord = on_axis(grid, axis, given);
    if (coord < 0) {
      throw Error(MPI_ERR_ARG, "coordinate {} is outside dimension {}, of size {}", given, axis,
                  grid.dims[axis]);
    }
    result = result * grid.dims[axis++] + coord;
  }
  *rank = result;
}

void Cart_shift(MPI_Comm comm, int direction, int disp, int* rank_source, int* rank_dest) {
  const Topology& grid = grid_of(comm);
  if (direction < 0 || direction >= dimensions(grid)) {
    throw Error(MPI_ERR_ARG, "direction {} is not one of the grid's {} dimensions", direction,
                dimensions(grid));
  }
  *rank_source = shifted(grid, comm_of(comm).rank(), direction, -std::int64_t{disp});
  *rank_dest = shifted(grid, comm_of(comm).rank(), direction, disp);
}

// Each rank can list the members of its subgrid, so no split is needed.
void Cart_sub(MPI_Comm comm, const int* remain_dims, MPI_Comm* newcomm) {
  Comm& parent = comm_of(comm);
  const Topology& grid = grid_of(comm);
  const std::vector<int> mine = coordinates(grid, parent.rank());
  Topology subgrid;
  std::vector<Rank> members{0};
  for (int axis = 0; const int remains : array_of(remain_dims, dimensions(grid), "remain_dims")) {
    const int extent = grid.dims[axis];
    std::vector<Rank> longer;
    for (const Rank prefix : members) {
      for (int coord = 0; coord < extent; ++coord) {
        if (remains != 0 || coord == mine[axis]) longer.push_back(prefix * extent + coord);
      }
    }
    members = std::move(longer);
    if (remains != 0) {
      subgrid.dims.push_back(extent);
      subgrid.periods.push_back(grid.periods[axis]);
    }
    ++axis;
  }
  for (Rank& member : members) member = parent.group->job_rank(static_cast<int>(member));
  *newcomm =
      with_grid(create_from_group(parent, Group::of(std::move(members))), std::move(subgrid));
}

}  // namespace tidelock::api
