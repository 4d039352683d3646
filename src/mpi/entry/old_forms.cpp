// Routines that are an older or narrower view of another.
#include "mpi/entry/wrapper.hpp"

namespace tidelock::api {
namespace {

struct Envelope {
  MPI_Count integers = 0;
  MPI_Count addresses = 0;
  MPI_Count datatypes = 0;
  int combiner = 0;
};

Envelope plain_envelope(MPI_Datatype datatype) {
  Envelope found;
  MPI_Count large_counts = 0;
  Type_get_envelope(datatype, &found.integers, &found.addresses, &large_counts, &found.datatypes,
                    &found.combiner);
  if (large_counts > 0 || !std::in_range<int>(found.integers)) {
    throw mpi::Error(MPI_ERR_TYPE, "the datatype has large counts, so only the _c form decodes it");
  }
  return found;
}

}  // namespace

void Type_get_plain_envelope(MPI_Datatype datatype, int* num_integers, int* num_addresses,
                             int* num_datatypes, int* combiner) {
  const Envelope envelope = plain_envelope(datatype);
  *num_integers = static_cast<int>(envelope.integers);
  *num_addresses = static_cast<int>(envelope.addresses);
  *num_datatypes = static_cast<int>(envelope.datatypes);
  *combiner = envelope.combiner;
}

void Type_get_plain_contents(MPI_Datatype datatype, int max_integers, int max_addresses,
                             int max_datatypes, int* array_of_integers,
                             MPI_Aint* array_of_addresses, MPI_Datatype* array_of_datatypes) {
  plain_envelope(datatype);
  Type_get_contents(datatype, max_integers, max_addresses, 0, max_datatypes, array_of_integers,
                    array_of_addresses, nullptr, array_of_datatypes);
}

void Type_extent(MPI_Datatype datatype, MPI_Aint* extent) {
  MPI_Count lower_bound = 0;
  Type_get_extent(datatype, &lower_bound, extent);
}

void Type_lb(MPI_Datatype datatype, MPI_Aint* displacement) {
  MPI_Count extent = 0;
  Type_get_extent(datatype, displacement, &extent);
}

void Type_ub(MPI_Datatype datatype, MPI_Aint* displacement) {
  MPI_Count extent = 0;
  Type_get_extent(datatype, displacement, &extent);
  *displacement += extent;
}

// Only a profiler gives this a meaning.
void Pcontrol(int /*level*/) {}

}  // namespace tidelock::api
