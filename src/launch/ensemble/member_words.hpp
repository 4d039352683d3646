// What the user is told of an ensemble's members.
#pragma once

#include "base/ids.hpp"
#include "launch/ensemble/history_text.hpp"

namespace tidelock::launch {

// Of its last attempt, which ran in `folder` and did not succeed.
std::string describe_ending(const ensemble::Member& member, const std::string& folder);
std::string describe_progress(const ensemble::Tally& tally, std::optional<Time> left);
std::string describe_end(const ensemble::History& history);

}  // namespace tidelock::launch
