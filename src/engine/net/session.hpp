// What the roll call leaves a machine with.
#pragma once

#include <map>

#include "base/job.hpp"

namespace tidelock::engine {

// Drawn afresh by each start of an engine, so that it cannot be taken for an earlier one.
using Nonce = std::array<unsigned char, 16>;

struct Session {
  Key key{};  // of this run alone

  // For answering machines that are still in the roll call once this one has left it.
  Key job_key{};
  Nonce nonce{};
  std::map<MachineId, Nonce> relatives;  // the parent and children with which the job formed
};

}  // namespace tidelock::engine
