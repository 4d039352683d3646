// One origin's epoch, as its target sees it.
#pragma once

#include <boost/intrusive/list.hpp>

#include "base/buffer.hpp"
#include "protocol/rma/ledger.hpp"

namespace tidelock::protocol {

struct Target;

// The fence: an operation is applied only if its origin and epoch id name an Epoch that is kHeld.
struct Epoch : boost::intrusive::list_base_hook<> {
  enum class State : std::uint8_t {
    kWaiting,
    kHeld,
    kRevoking,  // fenced; keeps the lock until the origin's engine says which flushes returned
    kRefused,   // fenced, but it can store directly, so it keeps the lock until it lets go
    kUnlocked,  // has no lock; keeps its ranges until the origin says whether the answer came
  };

  Target* target = nullptr;
  Rank origin = 0;
  wire::EpochId id = 0;
  wire::Mode mode{};
  bool direct = false;
  bool far = false;
  State state = State::kWaiting;
  Cause cause{};  // of the revocation

  wire::ReportId seen = 0;
  wire::ReportId unseen = 0;  // a report that must be told before any operation is applied

  Buffer parked;  // records that came before the grant
  Writer writer;
  std::uint64_t rejected = 0;
  bool rejecting = false;  // the rest of a call, once one of its fragments is outside the window

  Time since{};  // waiting or held
  Time last_used{};
  std::optional<Time> first_applied;
  bool named = false;  // as held for long

  bool locks() const { return mode != wire::Mode::kActive; }
  bool exclusive() const { return mode == wire::Mode::kExclusive; }
};

}  // namespace tidelock::protocol
