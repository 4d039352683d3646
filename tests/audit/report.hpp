// A report, in the form in which it is recorded.
#pragma once

#include <mpi-ext.h>

#include <algorithm>
#include <array>

#include "audit/diary.hpp"

namespace audit {

// Appends one report to the entry, and returns its origin.
inline int describe(MPI_Win win, int target, int report, std::vector<Word>& entry) {
  int origin = 0, cause = 0;
  MPI_Count count = 0;
  CHECK_MPI(MPIX_Win_reclaim_info(win, target, report, &origin, &cause, &count));
  std::vector<MPI_Aint> offsets(count + 1), lengths(count + 1);
  std::vector<int> flags(count + 1);
  CHECK_MPI(MPIX_Win_reclaim_ranges(win, target, report, count, offsets.data(), lengths.data(),
                                    flags.data()));
  constexpr std::array kCauses{MPIX_RECLAIM_FAILED, MPIX_RECLAIM_PAUSED, MPIX_RECLAIM_UNREACHABLE,
                               MPIX_RECLAIM_HELD_TOO_LONG};
  const Word which = std::ranges::find(kCauses, cause) - kCauses.begin();
  entry.insert(entry.end(), {Word(origin), which, Word(count)});
  for (MPI_Count i = 0; i < count; i++) {
    entry.insert(entry.end(), {Word(offsets[i]), Word(lengths[i]), Word(flags[i])});
  }
  return origin;
}

}  // namespace audit
