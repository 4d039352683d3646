// The saves that MPIX_Win_icheckpoint has left under way, at most one for each window.
#pragma once

#include <map>

#include "mpi/message/request.hpp"

namespace tidelock::mpi::rma {

// By window. Never destroyed, because ending a request can send messages.
inline auto& pending_saves = *new std::map<ContextId, RequestPtr>;

// Its error stays in the request. It is listed until it is done, since other threads' calls on its
// name must wait for it too.
inline void await_save(ContextId window) {
  if (!pending_saves.contains(window)) return;
  const RequestPtr save = pending_saves.at(window);
  save->wait_until_done();
  pending_saves.erase(window);
}

inline void await_saves() {
  while (!pending_saves.empty()) await_save(pending_saves.begin()->first);
}

}  // namespace tidelock::mpi::rma
