// Error handler objects, and the path from an error to its handler.
#include "mpi/core/errhandler.hpp"

#include <cstdlib>

#include "mpi/binding/api.hpp"
#include "mpi/core/error_codes.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/core/other_mpi.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi {

struct Errhandler {
  // All are null for a predefined handler.
  MPI_Comm_errhandler_function* on_comm = nullptr;
  MPI_Win_errhandler_function* on_win = nullptr;
  MPI_File_errhandler_function* on_file = nullptr;
  MPI_Errhandler handle = MPI_ERRHANDLER_NULL;
  int handle_references = 0;

  bool predefined() const { return on_comm == nullptr && on_win == nullptr && on_file == nullptr; }
  bool fatal() const { return predefined() && handle != MPI_ERRORS_RETURN; }
};

namespace {

using Handlers = HandleTable<MPI_Errhandler, Errhandler>;

Handlers& handlers() {
  static Handlers& table = *[] {
    auto* made = new Handlers(MPI_ERRHANDLER_NULL, MPI_ERR_ERRHANDLER, "error handler");
    for (MPI_Errhandler handle : {MPI_ERRORS_ARE_FATAL, MPI_ERRORS_ABORT, MPI_ERRORS_RETURN}) {
      made->predefine(handle, std::make_shared<Errhandler>(Errhandler{.handle = handle}));
    }
    return made;
  }();
  return table;
}

bool self_handler_set = false;

// A program sees one handle for a handler for as long as it holds any.
MPI_Errhandler new_handle(const std::shared_ptr<Errhandler>& handler) {
  if (!handler->predefined() && handler->handle_references++ == 0) {
    handler->handle = handlers().insert(handler);
  }
  return handler->handle;
}

template <class Function>
std::shared_ptr<Errhandler> choose(MPI_Errhandler handle, Function* Errhandler::*function) {
  std::shared_ptr<Errhandler> handler = handlers().share(handle);
  if (!handler->predefined() && (*handler).*function == nullptr) {
    throw Error(MPI_ERR_ERRHANDLER, "the error handler was created for another kind of object");
  }
  if (!handler->fatal()) port::note_error_handler_set();
  return handler;
}

[[noreturn]] void die(int code, const std::string& cause) {
  const bool follows_death = code == MPIX_ERR_PROC_FAILED || code == MPIX_ERR_PROC_FAILED_PENDING ||
                             code == MPIX_ERR_LOCK_RECLAIMED;
  end_job(code > 0 && code < 126 ? code : EXIT_FAILURE,
          is_fault_class(code) ? cause : cause + note_on_other_mpi(), follows_death);
}

HandlerCall prepare(const Errhandler* handler, std::uintptr_t owner, const Error& error) {
  const bool asked = error.is_programs();
  const int result = asked ? MPI_SUCCESS : record(error);
  if (handler == nullptr || handler->fatal())
    die(error.error_class(), asked ? error.message() : describe(error));
  return {handler->on_comm, handler->on_win, handler->on_file, owner, error.cause(), result};
}

}  // namespace

int HandlerCall::run() const {
  int code = argument;
  const auto call = [&](auto* function, auto handle) {
    if (function != nullptr) function(&handle, &code);
  };
  call(on_comm, handle_from<MPI_Comm>(owner));
  call(on_win, handle_from<MPI_Win>(owner));
  call(on_file, handle_from<MPI_File>(owner));
  // A file's handler may change the code, as programs know it from ROMIO.
  return on_file != nullptr && result == argument ? code : result;
}

void throw_for_program(int code) {
  throw Error(code, "the program raised error {} ({})", code, error_string(code)).by_program();
}

int record(const Error& error) {
  has_had_error = true;
  remember(error);
  if (is_fault_class(error.error_class())) port::note_failure_noticed();
  if (error.error_class() == MPIX_ERR_UNREACHABLE || error.error_class() == MPIX_ERR_LOCK_LOST)
    port::note_lost_contact();
  return error.error_class();
}

HandlerCall raise_unattached(const Error& error) {
  if (phase != Phase::kRunning) die(error.error_class(), describe(error));
  return raise(self_handler_set ? MPI_COMM_SELF : MPI_COMM_WORLD, error);
}

void ErrhandlerSlot::set(MPI_Comm owner, MPI_Errhandler handler) {
  handler_ = choose(handler, &Errhandler::on_comm);
  if (owner == MPI_COMM_SELF) self_handler_set = true;
}

void note_window_handler(MPI_Win win) {
  if (is_mirrored_window == nullptr || !is_mirrored_window(win)) port::note_window_handler_set();
}

void ErrhandlerSlot::set(MPI_Win owner, MPI_Errhandler handler) {
  handler_ = choose(handler, &Errhandler::on_win);
  if (!handler_->fatal()) note_window_handler(owner);
}

void ErrhandlerSlot::set(MPI_File /*owner*/, MPI_Errhandler handler) {
  handler_ = choose(handler, &Errhandler::on_file);
}

ErrhandlerSlot ErrhandlerSlot::returning() {
  ErrhandlerSlot slot;
  slot.handler_ = handlers().share(MPI_ERRORS_RETURN);
  return slot;
}

MPI_Errhandler ErrhandlerSlot::get() const {
  return handler_ ? new_handle(handler_) : MPI_ERRORS_ARE_FATAL;
}

HandlerCall ErrhandlerSlot::raise(MPI_Comm owner, const Error& error) const {
  return prepare(handler_.get(), value_of(owner), error);
}

HandlerCall ErrhandlerSlot::raise(MPI_Win owner, const Error& error) const {
  return prepare(handler_.get(), value_of(owner), error);
}

HandlerCall ErrhandlerSlot::raise(MPI_File owner, const Error& error) const {
  return prepare(handler_.get(), value_of(owner), error);
}

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Comm_create_errhandler(MPI_Comm_errhandler_function* function, MPI_Errhandler* errhandler) {
  const Errhandler handler{.on_comm = &deref(function, "the handler function")};
  *errhandler = new_handle(std::make_shared<Errhandler>(handler));
}

void Win_create_errhandler(MPI_Win_errhandler_function* function, MPI_Errhandler* errhandler) {
  const Errhandler handler{.on_win = &deref(function, "the handler function")};
  *errhandler = new_handle(std::make_shared<Errhandler>(handler));
}

void File_create_errhandler(MPI_File_errhandler_function* function, MPI_Errhandler* errhandler) {
  const Errhandler handler{.on_file = &deref(function, "the handler function")};
  *errhandler = new_handle(std::make_shared<Errhandler>(handler));
}

void Errhandler_free(MPI_Errhandler* errhandler) {
  Errhandler& handler = handlers().get(*errhandler);
  if (!handler.predefined() && --handler.handle_references == 0) handlers().erase(*errhandler);
  *errhandler = MPI_ERRHANDLER_NULL;
}

}  // namespace tidelock::api
