// The constructors that cut a piece from an array: subarray and darray.
#include "mpi/datatype/builder.hpp"
#include "mpi/datatype/recipe_writer.hpp"

namespace tidelock::api {
using namespace mpi;
namespace {

// Goes from the fastest dimension to the slowest. `cut(builder, row, dimension)` adds the chosen
// copies of `row`, the type so far, whose extent is one step along that dimension.
template <class Cut>
std::shared_ptr<Datatype> cut_array(const Datatype& old, int ndims, IntArray sizes, int order,
                                    Cut cut) {
  if (ndims < 1) throw Error(MPI_ERR_ARG, "an array cannot have {} dimensions", ndims);
  if (order != MPI_ORDER_C && order != MPI_ORDER_FORTRAN) {
    throw Error(MPI_ERR_ARG, "order {} is neither MPI_ORDER_C nor MPI_ORDER_FORTRAN", order);
  }
  std::shared_ptr<Datatype> made;
  for (int step = 0; step < ndims; ++step) {
    const int dimension = order == MPI_ORDER_C ? ndims - 1 - step : step;
    if (sizes[dimension] < 0) {
      throw Error(MPI_ERR_ARG, "dimension {} has size {}", dimension, sizes[dimension]);
    }
    const Datatype& row = made ? *made : old;
    const std::int64_t extent = checked_product(sizes[dimension], row.extent);
    TypeBuilder builder;
    cut(builder, row, dimension);
    made = builder.finish_resized(0, extent);
  }
  return made;
}

// Every distribution deals blocks of some length to the processes in turn.
std::int64_t block_length(int distribution, int argument, std::int64_t size, int processes) {
  if (distribution == MPI_DISTRIBUTE_NONE) {
    if (processes != 1) throw Error(MPI_ERR_ARG, "an undistributed dimension needs one process");
    return std::max<std::int64_t>(size, 1);
  }
  if (distribution != MPI_DISTRIBUTE_BLOCK && distribution != MPI_DISTRIBUTE_CYCLIC) {
    throw Error(MPI_ERR_ARG, "{} is not a distribution", distribution);
  }
  const std::int64_t least = distribution == MPI_DISTRIBUTE_BLOCK ? (size - 1) / processes + 1 : 1;
  if (argument == MPI_DISTRIBUTE_DFLT_DARG) return std::max<std::int64_t>(least, 1);
  if (argument < least || argument < 1) {
    throw Error(MPI_ERR_ARG, "blocks of {} on {} processes do not cover {} elements", argument,
                processes, size);
  }
  return argument;
}

// The process grid is in row-major order, whatever the array's order.
std::vector<int> grid_coordinates(int size, int rank, int ndims, const int* psizes) {
  check_rank(rank, size);
  std::vector<int> coordinates;
  int rest = size;
  for (int dimension = 0; dimension < ndims; ++dimension) {
    if (psizes[dimension] < 1 || rest % psizes[dimension] != 0) break;
    rest /= psizes[dimension];
    coordinates.push_back(rank / rest % psizes[dimension]);
  }
  if (rest != 1 || std::ssize(coordinates) != ndims) {
    throw Error(MPI_ERR_ARG, "the process grid does not have {} processes", size);
  }
  return coordinates;
}

}  // namespace

void Type_create_subarray(int ndims, IntArray sizes, IntArray subsizes, IntArray starts, int order,
                          MPI_Datatype oldtype, MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const auto cut = [&](TypeBuilder& builder, const Datatype& row, int d) {
    if (starts[d] < 0 || subsizes[d] < 0 || subsizes[d] > sizes[d] - starts[d]) {
      throw Error(MPI_ERR_ARG, "{} elements from {} on do not fit in dimension {}, of size {}",
                  subsizes[d], starts[d], d, sizes[d]);
    }
    builder.add(row, starts[d] * row.extent, subsizes[d]);
  };
  const auto made = cut_array(old, ndims, sizes, order, cut);
  RecipeWriter recipe(MPI_COMBINER_SUBARRAY);
  recipe.integer(ndims).counts(sizes, ndims).counts(subsizes, ndims).counts(starts, ndims);
  *newtype = recipe.integer(order).type(old).publish(made);
}

void Type_create_darray(int size, int rank, int ndims, IntArray gsizes, const int* distribs,
                        const int* dargs, const int* psizes, int order, MPI_Datatype oldtype,
                        MPI_Datatype* newtype) {
  const Datatype& old = any_datatype_of(oldtype);
  const std::vector<int> coordinates = grid_coordinates(size, rank, ndims, psizes);
  const auto cut = [&](TypeBuilder& builder, const Datatype& row, int d) {
    const std::int64_t length = block_length(distribs[d], dargs[d], gsizes[d], psizes[d]);
    const std::int64_t cycle = checked_product(length, psizes[d]);
    const std::int64_t first = length * coordinates[d];
    const std::int64_t left = gsizes[d] - first;
    if (left <= 0) return;
    const std::int64_t whole = left < length ? 0 : (left - length) / cycle + 1;
    const auto block = TypeBuilder().add(row, 0, length).finish();
    builder.add(*block, first * row.extent, whole, checked_product(cycle, row.extent));
    if (const std::int64_t tail = left - whole * cycle; tail > 0) {
      builder.add(row, (gsizes[d] - tail) * row.extent, tail);
    }
  };
  const auto made = cut_array(old, ndims, gsizes, order, cut);
  RecipeWriter recipe(MPI_COMBINER_DARRAY);
  recipe.integer(size).integer(rank).integer(ndims).counts(gsizes, ndims);
  recipe.integers(distribs, ndims).integers(dargs, ndims).integers(psizes, ndims);
  *newtype = recipe.integer(order).type(old).publish(made);
}

}  // namespace tidelock::api
