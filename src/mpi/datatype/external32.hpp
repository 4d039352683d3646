// Converts packed data to and from the standard's portable representation.
#pragma once

#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi {

// The size of one item. It is never more than the packed size.
std::int64_t external32_size(const Datatype& type);

// Throws MPI_ERR_CONVERSION for a value that does not fit, such as a long beyond 32 bits.
void to_external32(const Datatype& type, std::int64_t count, const std::byte* packed,
                   std::byte* external);
void from_external32(const Datatype& type, std::int64_t count, const std::byte* external,
                     std::byte* packed);

}  // namespace tidelock::mpi
