// The arrays that this rank has protected, and how the engine is shown where they lie.
#pragma once

#include "mpi/datatype/datatype.hpp"
#include "mpi/rma/own_copies.hpp"
#include "mpi/state/contents.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::mpi::state {

void protect(std::string_view label, void* buffer, std::int64_t count, const Datatype& type);
void unprotect(std::string_view label);
std::int64_t protected_bytes();

// The engine reads or writes these as one segment: see wire/array_table.hpp.
wire::CheckpointArrays describe(std::span<const Run> runs);
inline Run run_of(Bytes bytes) {
  return {reinterpret_cast<std::int64_t>(bytes.data()), std::ssize(bytes)};
}

// The state as it is protected now. It must last until the engine is done with it.
struct Segment {
  Segment();
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;

  Contents contents;
  std::vector<std::byte> table;
  std::uint64_t padding = 0;
  std::vector<Run> runs;                      // the table, and then each array and its padding
  std::optional<rma::OwnPart> all_addresses;  // so that this rank can store short blocks itself
};

}  // namespace tidelock::mpi::state
