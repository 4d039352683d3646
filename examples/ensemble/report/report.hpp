// The last task: one rank reads all outcomes, checks the answer and prints the summary.
#pragma once

#include "model/coast.hpp"
#include "options.hpp"

namespace ensemble {

// False if the answer is wrong, or the files cannot be written.
bool report(const Options& options, const Coast& coast);

}  // namespace ensemble
