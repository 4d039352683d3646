// An ensemble's history as the lines of its files. docs/internals/ensemble-format.md describes
// them.
#pragma once

#include "protocol/ensemble/history.hpp"

namespace tidelock::launch {

namespace ensemble = protocol::ensemble;

// The file that a run writes as it begins.
std::string encode_history(const ensemble::History& history);
// Throws FileError, which names `path`, unless the text is whole and of a known version.
ensemble::History decode_history(std::string_view text, const std::string& path);

// Lines for a run's logs.
std::string encode_attempt(const std::string& member, const ensemble::Attempt& attempt);
std::string encode_run(const ensemble::Run& run);
std::string encode_event(const std::string& event);
// For a log of the history's last run. Lines that are not whole are passed over.
void apply_log(std::string_view text, ensemble::History& history);

}  // namespace tidelock::launch
