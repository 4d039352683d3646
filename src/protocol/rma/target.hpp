// One local rank's part of one window.
#pragma once

#include <memory>

#include "protocol/rma/bounds.hpp"
#include "protocol/rma/lock_queue.hpp"
#include "protocol/rma/memory.hpp"

namespace tidelock::protocol {

struct Target {
  Rank rank = 0;
  ContextId window = 0;
  std::int64_t unit = 1;
  Bounds bounds{0};
  std::unique_ptr<Memory> memory;
  bool owner_gone = false;  // found out by touching its memory, before the news came

  std::unique_ptr<Gate> gate;  // once a local rank has asked for it
  bool gate_open = false;

  LockQueue lock;
  Ledger ledger;
  std::optional<Time> contended_since;
};

}  // namespace tidelock::protocol
