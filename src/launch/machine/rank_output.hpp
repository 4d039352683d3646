// Where a rank's output goes: to a file of its own, or into a pipe that the agent reads.
#pragma once

#include <functional>

#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

// The reading end of one of a rank's pipes.
struct RankPipe {
  Rank rank = 0;
  int stream = 0;
  Fd pipe;
};

// Gives `spec` its output and errors. Throws UserError or std::system_error.
void open_output(RankSpec& spec, const OutputOptions& options, const std::string& host,
                 const std::function<void(RankPipe)>& take);

// A later rank's pipes are made in the engine's process, and pass over one of these.
std::pair<Fd, Fd> sockets_for_pipes();
// Waits for room. Throws std::system_error.
void send_pipe(const Fd& socket, RankPipe given);
// Does not wait.
std::optional<RankPipe> receive_pipe(const Fd& socket);

}  // namespace tidelock::launch
