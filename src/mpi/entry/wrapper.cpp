// Turns exceptions into calls of error handlers.
#include "mpi/entry/wrapper.hpp"

#include <cstdio>
#include <cstdlib>
#include <new>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "mpi/core/errhandler.hpp"
#include "mpi/message/hidden_comms.hpp"
#include "mpi/message/shelter.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/python.hpp"
#include "mpi/port/reserve.hpp"

namespace tidelock::mpi::entry {
namespace {

Error as_error(const std::exception& cause) {
  if (const auto* error = dynamic_cast<const Error*>(&cause)) return *error;
  if (dynamic_cast<const std::bad_alloc*>(&cause) != nullptr ||
      dynamic_cast<const std::length_error*>(&cause) != nullptr) {
    return {MPI_ERR_NO_MEM, "out of memory"};
  }
  return {MPI_ERR_OTHER, "{}", cause.what()};
}

// Python makes an exception of the error, and that frees the buffers of the calls that it leaves.
void let_go_of_buffers() try { message::shelter_requests(); } catch (const std::bad_alloc&) {
  return;  // the program must hear of its error all the same
}

template <class Handle>
HandlerCall raise_on(const char* function, const Handle& owner, const std::exception& cause) {
  std::optional<port::UseOfReserve> use;  // even saying that memory has run out takes some
  if (dynamic_cast<const std::bad_alloc*>(&cause) != nullptr ||
      dynamic_cast<const port::ReserveSpent*>(&cause) != nullptr) {
    use.emplace();
  }
  Error error = as_error(cause);
  error.in(function);
  port::deputy::dismiss();
  if (phase == Phase::kRunning && port::python::is_running()) let_go_of_buffers();
  if (error.win() != MPI_WIN_NULL) return raise(error.win(), error);
  if (error.file() != MPI_FILE_NULL) return raise(file::owner_of(error.file()), error);
  if (error.comm() != MPI_COMM_NULL) return raise(error.comm(), error);
  return raise(owner, error);
}

Error missing(const char* function) {
  return Error(MPI_ERR_UNSUPPORTED_OPERATION, "Tidelock does not provide {}", function)
      .in(function);
}

}  // namespace

HandlerCall fail(const char* function, MPI_Comm owner, const std::exception& cause) {
  if (const auto* error = dynamic_cast<const Error*>(&cause);
      error != nullptr && phase == Phase::kRunning) {
    message::hidden_comms::on_error(owner, *error);
  }
  return raise_on(function, owner, cause);
}

HandlerCall fail(const char* function, MPI_Win owner, const std::exception& cause) {
  return raise_on(function, owner, cause);
}

HandlerCall fail(const char* function, const file::Owner& owner, const std::exception& cause) {
  return raise_on(function, owner, cause);
}

void die_for_memory(const char* function) {
  std::fprintf(stderr, "Tidelock: rank %u has no memory for its part in %s, and ends\n",
               port::my_rank(), function);
  std::abort();
}

int unsupported(const char* function, MPI_Comm owner) {
  HandlerCall handler;
  {
    const port::Entry entry;
    handler = raise(owner, missing(function));
  }
  return handler.run();
}

int unsupported(const char* function) {
  const port::Entry entry;
  const Error error = missing(function);
  // Many programs ignore what a routine returns, and would go on without a word.
  static bool warned = false;
  if (!std::string_view(function).starts_with("MPI_T_") && !std::exchange(warned, true)) {
    fmt::print(stderr, "{}\n", error.message());
  }
  return record(error);
}

void reject_null(const char* parameter) {
  throw Error(MPI_ERR_ARG, "{} is a null pointer", parameter);
}

}  // namespace tidelock::mpi::entry
