// What the roll call leaves a machine with.
#pragma once

#include <map>

#include "engine/net/proof.hpp"

namespace tidelock::engine {

// Drawn afresh by each start of an engine, so that it cannot be taken for an earlier one.
using Nonce = std::array<unsigned char, 16>;

struct Session {
  Key run{};  // drawn by the first machine; no secret
  Key job_key{};

  // For answering machines that are still in the roll call once this one has left it.
  Nonce nonce{};
  std::map<MachineId, Nonce> relatives;  // the parent and children with which the job formed
  Key job_digest{};

  // Of this run alone.
  Key key() const { return keyed_hash(job_key, std::as_bytes(std::span(run))); }
};

}  // namespace tidelock::engine
