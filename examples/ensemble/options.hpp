// The ensemble's command line, and this rank's place in the job.
#pragma once

#include <string>

#include "common/run.hpp"

namespace ensemble {

struct Options : Run {
  int job_ranks = 0;
  int job_rank = 0;  // as in the first attempts
  int attempt = 1;
  // It depends on the model, so that the results and saves of two models can never mix.
  std::string queue;
};

// Collective. Leaves after --help or a bad command line.
Options parse_options(int argc, char** argv);

// Collective. Every team leaves, but only the first prints `text` and exits with `status`: any
// other failure could end the job before the text is out.
[[noreturn]] void leave(const Options& options, int status, const std::string& text);

}  // namespace ensemble
