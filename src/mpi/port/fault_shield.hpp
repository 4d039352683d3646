// Lets the library touch memory that the program may have unmapped or protected.
#pragma once

#include <cfenv>
#include <csetjmp>
#include <csignal>

namespace tidelock::mpi::port {

// While one lives, the thread runs none of the program's signal handlers.
class FaultShield {
 public:
  FaultShield();
  ~FaultShield();
  FaultShield(const FaultShield&) = delete;
  FaultShield& operator=(const FaultShield&) = delete;

  // False if the program has replaced the library's handler of SIGSEGV or SIGBUS, or blocks one.
  bool holds() const { return holds_; }

  // For the rest of its life: drops the traps and rounding that the program has chosen, and leaves
  // no flag raised.
  void compute_as_engine();

  // Returns false if `touch` faulted. It is then left midway, so it must own nothing.
  template <class Touch>
  bool survives(Touch touch) {
    sigjmp_buf place;
    if (sigsetjmp(place, 0) != 0) return recover(), false;
    set_landing(&place);
    touch();
    set_landing(nullptr);
    return true;
  }

 private:
  static void set_landing(sigjmp_buf* place);
  void recover();

  sigset_t programs_mask_;
  std::fenv_t programs_arithmetic_;
  bool is_arithmetic_changed_ = false;
  bool holds_ = true;
};

}  // namespace tidelock::mpi::port
