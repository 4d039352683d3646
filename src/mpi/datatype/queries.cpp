// The calls that measure and decode datatypes, and those for addresses.
#include "mpi/binding/api.hpp"
#include "mpi/datatype/datatype.hpp"

namespace tidelock::api {
using namespace mpi;
namespace {

template <class T, class Out>
void check_room(const std::vector<T>& values, Out* out, MPI_Count room, const char* what) {
  if (room < std::ssize(values) || (out == nullptr && !values.empty())) {
    throw Error(MPI_ERR_ARG, "the datatype needs room for {} {}", values.size(), what);
  }
}

}  // namespace

void Type_size(MPI_Datatype datatype, MPI_Count* size) { *size = any_datatype_of(datatype).size; }

void Type_get_extent(MPI_Datatype datatype, MPI_Count* lb, MPI_Count* extent) {
  const Datatype& type = any_datatype_of(datatype);
  *lb = type.lb;
  *extent = type.extent;
}

void Type_get_true_extent(MPI_Datatype datatype, MPI_Count* true_lb, MPI_Count* true_extent) {
  const Datatype& type = any_datatype_of(datatype);
  *true_lb = type.true_lb;
  *true_extent = type.true_extent;
}

void Type_get_envelope(MPI_Datatype datatype, MPI_Count* num_integers, MPI_Count* num_addresses,
                       MPI_Count* num_large_counts, MPI_Count* num_datatypes, int* combiner) {
  const Recipe& recipe = any_datatype_of(datatype).recipe;
  *num_integers = std::ssize(recipe.integers);
  *num_addresses = std::ssize(recipe.addresses);
  *num_large_counts = std::ssize(recipe.large_counts);
  *num_datatypes = std::ssize(recipe.types);
  *combiner = recipe.combiner;
}

void Type_get_contents(MPI_Datatype datatype, MPI_Count max_integers, MPI_Count max_addresses,
                       MPI_Count max_large_counts, MPI_Count max_datatypes, int* integers,
                       MPI_Aint* addresses, MPI_Count* large_counts, MPI_Datatype* datatypes) {
  const Recipe& recipe = any_datatype_of(datatype).recipe;
  if (recipe.combiner == MPI_COMBINER_NAMED) {
    throw Error(MPI_ERR_TYPE, "a named datatype has no contents");
  }
  check_room(recipe.integers, integers, max_integers, "integers");
  check_room(recipe.addresses, addresses, max_addresses, "addresses");
  check_room(recipe.large_counts, large_counts, max_large_counts, "large counts");
  check_room(recipe.types, datatypes, max_datatypes, "datatypes");
  std::ranges::copy(recipe.integers, integers);
  std::ranges::copy(recipe.addresses, addresses);
  std::ranges::copy(recipe.large_counts, large_counts);
  for (const DatatypePtr& type : recipe.types) *datatypes++ = new_handle(*type);
}

void Get_address(const void* location, MPI_Aint* address) {
  *address = static_cast<MPI_Aint>(value_of(location));
}

MPI_Aint Aint_add(MPI_Aint base, MPI_Aint disp) {
  return static_cast<MPI_Aint>(static_cast<std::uintptr_t>(base) + disp);
}

MPI_Aint Aint_diff(MPI_Aint addr1, MPI_Aint addr2) {
  return static_cast<MPI_Aint>(static_cast<std::uintptr_t>(addr1) - addr2);
}

}  // namespace tidelock::api
