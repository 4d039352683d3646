// The exception that every failed MPI call throws. The binding turns it into an error code.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <exception>
#include <optional>
#include <string>
#include <utility>

#include "base/format.hpp"

namespace tidelock::mpi {

class Error : public std::exception {
 public:
  template <class... Args>
  [[gnu::cold, gnu::noinline]] Error(int error_class, fmt::format_string<Args...> format,
                                     Args&&... args)
      : error_class_(error_class), message_(formatted(format, std::forward<Args>(args)...)) {}

  int error_class() const { return error_class_; }
  const std::string& message() const { return message_; }
  const char* what() const noexcept override { return message_.c_str(); }

  // Names the object whose handler must run, where the call's own arguments do not show it:
  // `throw Error(...).on(comm)`.
  Error& on(MPI_Comm comm) {
    comm_ = comm;
    return *this;
  }
  Error& on(MPI_Win win) {
    win_ = win;
    return *this;
  }
  Error& on(MPI_File file) {
    file_ = file;
    return *this;
  }
  MPI_Comm comm() const { return comm_; }  // MPI_COMM_NULL unless named
  MPI_Win win() const { return win_; }     // MPI_WIN_NULL unless named
  MPI_File file() const { return file_; }  // MPI_FILE_NULL unless named

  // What a handler is given: for MPI_ERR_IN_STATUS, the class of the request that failed.
  Error& standing_for(int error_class) {
    cause_ = error_class;
    return *this;
  }
  int cause() const { return cause_.value_or(error_class_); }

  // For MPI_*_call_errhandler, which runs the handler and then succeeds.
  Error& by_program() {
    is_programs_ = true;
    return *this;
  }
  bool is_programs() const { return is_programs_; }

  // The MPI function that failed, such as "MPI_Send". The binding fills it in.
  Error& in(const char* function) {
    function_ = function;
    return *this;
  }
  const char* function() const { return function_; }

 private:
  int error_class_;
  std::optional<int> cause_;
  bool is_programs_ = false;
  std::string message_;
  const char* function_ = "MPI";
  MPI_Comm comm_ = MPI_COMM_NULL;
  MPI_Win win_ = MPI_WIN_NULL;
  MPI_File file_ = MPI_FILE_NULL;
};

// Runs `step`, and keeps its error unless there is one already.
template <class Step>
void attempt(std::optional<Error>& first, Step step) {
  try {
    step();
  } catch (const Error& error) {
    if (!first) first = error;
  }
}

// Returns what an argument points to: `deref(size, "size") = 4`.
template <class T>
T& deref(T* pointer, const char* name) {
  if (pointer == nullptr) throw Error(MPI_ERR_ARG, "{} is a null pointer", name);
  return *pointer;
}

inline void check_count(MPI_Count count) {
  if (count < 0) throw Error(MPI_ERR_COUNT, "count {} is negative", count);
}

// `role` is what the message calls the rank, such as "root".
inline void check_rank(std::int64_t rank, int size, int error_class = MPI_ERR_RANK,
                       const char* role = "rank") {
  if (rank < 0 || rank >= size) [[unlikely]] {
    throw Error(error_class, "{} {} is outside the group of {}", role, rank, size);
  }
}

}  // namespace tidelock::mpi
