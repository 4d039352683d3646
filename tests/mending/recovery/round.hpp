// What all regulars know of the work between two gatherings.
#pragma once

#include <vector>

#include "world.hpp"

namespace ensemble {

struct Round {
  // Collective: gives everybody the first survivor's. False if a failure interrupted it.
  bool share();

  struct Terms {
    double start_date = 0;     // in seconds since 1970, when now() was 0
    double deadline = 0;       // unless 0, no member is drawn after this time
    int full_size = 0;         // the ranks that the job was launched with
    bool is_first = true;      // if not, any member may have a checkpoint
    bool has_folder = false;   // checkpoints outlive the job
    bool keeps_whole = false;  // groups replace their lost ranks
    bool is_stopped = false;   // by SIGTERM
  } terms;
  std::vector<int> members;  // those that have no result yet, in rising order
};

}  // namespace ensemble
