// Reading one rank's segment of a checkpoint, with no other rank's help.
#pragma once

#include "mpi/checkpoint/checkpoint_call.hpp"
#include "mpi/state/contents.hpp"

namespace tidelock::mpi::state {

// One rank's segment in one save.
struct SavedSegment {
  checkpoint::Name name;
  std::uint32_t rank = 0;
  std::uint64_t edition = 0;
  std::int64_t bytes = 0;
  std::optional<Contents> contents;  // none for a window's
};

SavedSegment look_at(const checkpoint::Name& name, std::uint32_t rank);

struct Read {
  std::int64_t bytes = 0;  // that the array has from the offset on
  std::int64_t step = 0;
};

Read read_array(const checkpoint::Name& name, std::uint32_t rank, std::string_view label,
                std::int64_t offset, MutableBytes into);

}  // namespace tidelock::mpi::state
