// A rank's side of its intent on one window. Nothing here waits. The library and the simulator are
// its two hosts.
#pragma once

#include <utility>

#include "wire/intent.hpp"

namespace tidelock::protocol {

class IntentUser {
  using Slot = wire::IntentSlot;

 public:
  explicit IntentUser(Slot& slot) : slot_(slot) {}

  // What the rank's epochs are under, or wait for.
  wire::Intent intent() const { return intent_; }

  // Comes before each epoch, and its intent must not be the opposite of another's. If it returns
  // false, the host tells the engine to look, and waits for is_granted().
  bool enter(wire::Intent intent) {
    if (epochs_++ != 0) return is_granted();
    intent_ = intent;
    slot_.use.store(bits_of(intent));
    if (slot_.held.load() == bits_of(intent)) return true;
    slot_.use.store(bits_of(intent) | Slot::kWaiting);
    return false;
  }
  bool is_granted() const { return (slot_.use.load() & Slot::kWaiting) == 0; }
  // Of the intent that open epochs are under.
  bool is_recalled() const { return is_used_and(Slot::kRecalled); }
  bool is_overtaken() const { return is_used_and(Slot::kOvertaken); }
  bool is_disputed() const { return epochs_ != 0 && is_granted() && slot_.is_disputed.load(); }
  // After an overtaken rank has given up one wait, its other locks wait for nobody. Each could be
  // the same deadlock again, and others would wait for all of them in a row.
  void stop_waiting() { has_stopped_waiting_ = true; }
  bool has_stopped_waiting() const { return has_stopped_waiting_; }

  // Ends an epoch, or its wait. Returns whether the engine should look. Without a fence this may
  // miss a recall, which the engine's next tick makes up for.
  bool leave() {
    if (--epochs_ != 0) return false;
    has_stopped_waiting_ = false;
    const bool waited = !is_granted();
    slot_.use.store(0, std::memory_order_release);
    const wire::Intent used = std::exchange(intent_, wire::Intent::kNone);
    return waited || slot_.held.load(std::memory_order_relaxed) != bits_of(used);
  }

 private:
  bool is_used_and(std::uint8_t mark) const {
    return epochs_ != 0 && is_granted() && (slot_.held.load() & mark) != 0;
  }

  Slot& slot_;
  wire::Intent intent_ = wire::Intent::kNone;
  std::size_t epochs_ = 0;
  bool has_stopped_waiting_ = false;
};

}  // namespace tidelock::protocol
