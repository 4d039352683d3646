// A short wait within a Task that has callouts. No other such task advances until it ends.
#pragma once

#include <utility>

#include "mpi/port/listeners.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::message {

class Interlude {
 public:
  // If not, the tasks are advanced again once it may.
  static bool may_begin();
  // For whoever is about to advance the tasks.
  static bool puts_tasks_off() { return has_put_off = is_under_way; }

  Interlude() { is_under_way = true; }
  ~Interlude() {
    is_under_way = false;
    if (std::exchange(has_put_off, false)) port::await_safe_point();
  }
  Interlude(const Interlude&) = delete;
  Interlude& operator=(const Interlude&) = delete;

 private:
  static inline bool is_under_way = false;
  static inline bool has_put_off = false;
};

inline bool Interlude::may_begin() {
  if (puts_tasks_off()) return false;
  if (port::is_handling_input()) port::await_safe_point();
  return !port::is_handling_input();
}

}  // namespace tidelock::mpi::message
