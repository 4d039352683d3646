// The ensemble's command line.
#pragma once

#include "common/run.hpp"

namespace ensemble {

inline constexpr int kMaxGroup = 32;

struct Options : Run {
  bool keeps_groups_whole() const { return save_steps > 0 || save_seconds > 0 || spares > 0; }

  bool one_queue = false;
  int save_steps = 0;  // between two checkpoints
  double save_seconds = 0;
  int spares = 0;
};

// Collective. Finalizes and exits after --help or a bad command line.
Options parse_options(int argc, char** argv);

}  // namespace ensemble
