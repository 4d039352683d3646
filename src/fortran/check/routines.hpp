// The buffers and integers that MPI's routines take. The tables are generated from api/.
#pragma once

#include <bitset>

#include "fortran/check/dump.hpp"

namespace tidelock::fortran::check {

inline constexpr std::size_t kNone = 99;

// Places in the argument list, or kNone.
struct BufferArgument {
  std::size_t place;
  std::size_t count;
  std::size_t datatype;
  bool is_written;
  bool is_only_for_root;
};

struct Routine {
  Text name;
  bool is_lasting;  // the buffers' addresses matter after the call
  std::size_t op;
  std::vector<BufferArgument> buffers;
};

// Whether it names a specific procedure of the modules. Those of mpif.h take only addresses.
inline bool takes_descriptors(Text name) {
  return name.ends_with("_fts") || name.ends_with("_f08ts");
}
// Such as mpi_irecv for pmpi_irecv_c_f08ts. Empty if the name is not MPI's.
Text generic_name(Text name);
// These are null if it is not MPI's, or takes no buffer.
const Routine* routine_named(Text name);
const Routine* routine_of(const Call& call);

// A bit for each argument.
struct IntegerPlaces {
  // An array of 4-byte integers or logicals, or one that is written. The start of a wider scalar
  // reads as the same value.
  std::bitset<32> narrow;
  std::bitset<32> wide;  // an address, an offset or a long count
};
IntegerPlaces integer_places(Text name);

}  // namespace tidelock::fortran::check
