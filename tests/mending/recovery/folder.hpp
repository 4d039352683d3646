// A run that a later job can continue: the checkpoint folder's settings, and the request to stop.
#pragma once

#include "options.hpp"

namespace ensemble {

// Of all that the ensemble saves. It must continue the sample of each version in tests/ensemble.
inline constexpr int kStoredVersion = 3;

enum class Folder { kNone, kNew, kContinued };

// Collective. Finalizes and exits if the folder is from a run with another answer.
Folder open_folder(const Options& options);

// Tells substitutes that have lost their regulars, and so hear nothing else, that the answer is
// out.
void record_finish(double start_date);
bool has_finished(double start_date);

void catch_sigterm();
bool is_asked_to_stop();

}  // namespace ensemble
