// What the generated C entry points are made of.
#pragma once

#include <cstdint>
#include <exception>
#include <new>
#include <type_traits>
#include <utility>

#include "mpi/binding/api.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/file/owner.hpp"
#include "mpi/message/request.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::entry {

// Finds the error handler that must be told that `function` failed.
[[gnu::cold]] HandlerCall fail(const char* function, MPI_Comm owner, const std::exception& cause);
[[gnu::cold]] HandlerCall fail(const char* function, MPI_Win owner, const std::exception& cause);
[[gnu::cold]] HandlerCall fail(const char* function, const file::Owner& owner,
                               const std::exception& cause);

// For a rank that has dropped out of a call without telling the others. They can survive a death.
[[noreturn, gnu::cold]] void die_for_memory(const char* function);

// The whole of a routine that Tidelock lacks, with and without an error handler to tell.
[[gnu::cold]] int unsupported(const char* function, MPI_Comm owner);
[[gnu::cold]] int unsupported(const char* function);

[[noreturn, gnu::cold]] void reject_null(const char* parameter);

inline void require_pointer(const void* pointer, const char* parameter) {
  if (pointer == nullptr) reject_null(parameter);
}

// Lends a program's int to an implementation that writes 64 bits. A result that does not fit
// becomes MPI_UNDEFINED, as the standard asks.
class Widened {
 public:
  explicit Widened(int* narrow) : narrow_(narrow), wide_(*narrow) {}
  ~Widened() { *narrow_ = std::in_range<int>(wide_) ? static_cast<int>(wide_) : MPI_UNDEFINED; }
  Widened(const Widened&) = delete;
  Widened& operator=(const Widened&) = delete;

  std::int64_t* get() { return &wide_; }

 private:
  int* narrow_;
  std::int64_t wide_;
};

// Between a handle and the integer that Fortran knows it by.
template <class To, class From>
To convert_handle(From handle) {
  if constexpr (std::is_pointer_v<To>) {
    return handle_from<To>(static_cast<std::uintptr_t>(handle));
  } else {
    return static_cast<To>(value_of(handle));
  }
}

}  // namespace tidelock::mpi::entry
