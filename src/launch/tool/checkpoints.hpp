// `tidelock checkpoints`: lists a checkpoint folder, and verifies every byte. It changes nothing.
#pragma once

#include <string>

namespace tidelock::launch {

// Returns whether all of it is whole. Throws if it is no checkpoint folder.
bool show_checkpoints(const std::string& path, bool as_json);

}  // namespace tidelock::launch
