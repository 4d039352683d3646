// The saves that MPIX_Win_icheckpoint has left under way, at most one for each window.
#pragma once

#include <map>

#include "mpi/message/request.hpp"

namespace tidelock::mpi::rma {

// By window. Never destroyed, because ending a request can send messages.
inline auto& pending_saves = *new std::map<ContextId, RequestPtr>;

// Its error stays in the request.
inline void await_save(ContextId window) {
  if (const auto save = pending_saves.extract(window)) save.mapped()->wait_until_done();
}

inline void await_saves() {
  while (!pending_saves.empty()) await_save(pending_saves.begin()->first);
}

}  // namespace tidelock::mpi::rma
