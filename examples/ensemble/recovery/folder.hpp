// What a checkpoint folder of an earlier job holds, and the saves of versions 2 and 3.
#pragma once

#include <optional>

#include "mpi.hpp"
#include "options.hpp"
#include "report/figures.hpp"

namespace ensemble {

// Of all that the ensemble saves. It must continue the sample of each version in tests/ensemble.
inline constexpr int kStoredVersion = 4;

enum class Folder { kOurs, kOld };  // the first also if there is none

// These are collective. The first leaves if the folder is from a run with another answer.
Folder open_folder(const Options& options);
std::optional<Outcome> read_old_outcome(MPI_Comm group, int member);
// Returns the step, which is 0 if there is no save for this group.
int read_old_tile(MPI_Comm group, int member, const Coast& coast, Tile& tile, Progress& progress);

}  // namespace ensemble
