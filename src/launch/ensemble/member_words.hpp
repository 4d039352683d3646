// What the user is told of an ensemble's members.
#pragma once

#include "base/ids.hpp"
#include "launch/ensemble/history_text.hpp"

namespace tidelock::launch {

// Of one that has ended.
std::string describe(const ensemble::Attempt& attempt);
std::string describe_progress(const ensemble::Tally& tally, std::optional<Time> left);
std::string describe_end(const ensemble::History& history);

}  // namespace tidelock::launch
