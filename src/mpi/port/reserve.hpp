// A little of the heap is set aside, for steps that cannot stop halfway when memory runs out.
#pragma once

#include <exception>
#include <new>

namespace tidelock::mpi::port {

// While one exists, the heap has the reserve back.
class UseOfReserve {
 public:
  UseOfReserve();
  ~UseOfReserve();
  UseOfReserve(const UseOfReserve&) = delete;
  UseOfReserve& operator=(const UseOfReserve&) = delete;
};

// Made while the reserve is in use, it keeps some from a step that might take all of it.
class PartOfReserve {
 public:
  PartOfReserve();
  ~PartOfReserve();
  PartOfReserve(const PartOfReserve&) = delete;
  PartOfReserve& operator=(const PartOfReserve&) = delete;

 private:
  void* block_;
};

// Ends a call that may have taken effect, which MPI_ERR_NO_MEM would deny.
struct ReserveSpent : std::exception {
  const char* what() const noexcept override {
    return "memory ran out, and the call may have taken effect";
  }
};

// Input that is half handled can be neither repeated nor skipped. The others can survive a death.
[[noreturn]] void die_of(const std::exception& cause);

// Ends the rank if `step` throws.
template <class Step>
void with_reserve(Step step) try {
  const UseOfReserve use;
  step();
} catch (const std::exception& cause) {
  die_of(cause);
}

// Runs `step`, and if that finds no memory, `second_try` with the reserve.
template <class Step, class SecondTry>
void without_fail(Step step, SecondTry second_try) try {
  step();
} catch (const std::bad_alloc&) {
  with_reserve(second_try);
}

template <class Step>
void without_fail(Step step) {
  without_fail(step, step);
}

}  // namespace tidelock::mpi::port
