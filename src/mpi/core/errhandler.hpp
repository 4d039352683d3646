// Error handlers: what happens between a failed call and its return.
#pragma once

#include <cstdint>
#include <memory>

#include "mpi/core/error.hpp"

namespace tidelock::mpi {

inline constexpr const char* kInitialErrhandlerVariable = "TIDELOCK_INITIAL_ERRHANDLER";

// The program's own handler, if any. An entry point runs it last of all, holding nothing: not the
// library lock, nor anything with a destructor. So it may wait for threads, or leave by longjmp.
struct [[nodiscard]] HandlerCall {
  int run() const;  // returns the code for the program

  // No defaults, which every call would store although only a failed one reads them.
  MPI_Comm_errhandler_function* on_comm;
  MPI_Win_errhandler_function* on_win;
  MPI_File_errhandler_function* on_file;
  std::uintptr_t owner;
  int argument;
  int result;
};

// Each ends the job, or returns the call of the object's handler. They are defined beside the
// objects, as `object ? object->errhandler.raise(handle, error) : raise_unattached(error)`.
HandlerCall raise(MPI_Comm comm, const Error& error);
HandlerCall raise(MPI_Win win, const Error& error);

// For an error that belongs to no live object. Runs the handler of MPI_COMM_SELF, or that of
// MPI_COMM_WORLD if the program has set only that one, as programs older than MPI 4.0 do.
HandlerCall raise_unattached(const Error& error);

// The program is ready for errors on that window, so no window waits out pauses and silences any
// more. A mirrored one never does, and says nothing of the others.
void note_window_handler(MPI_Win win);
inline bool (*is_mirrored_window)(MPI_Win win) = nullptr;  // once there is one

struct Errhandler;

// The handler of one object. It starts as MPI_ERRORS_ARE_FATAL; copy it to inherit.
class ErrhandlerSlot {
 public:
  // MPI_ERRORS_RETURN, as a default and not as the program's choice.
  static ErrhandlerSlot returning();

  // MPI_*_set_errhandler.
  void set(MPI_Comm owner, MPI_Errhandler handler);
  void set(MPI_Win owner, MPI_Errhandler handler);
  void set(MPI_File owner, MPI_Errhandler handler);
  // MPI_*_get_errhandler: the program frees the result.
  MPI_Errhandler get() const;

  HandlerCall raise(MPI_Comm owner, const Error& error) const;
  HandlerCall raise(MPI_Win owner, const Error& error) const;
  HandlerCall raise(MPI_File owner, const Error& error) const;

 private:
  std::shared_ptr<Errhandler> handler_;  // null for the default
};

// MPI_*_call_errhandler, once the handle is known to be good.
[[noreturn]] void throw_for_program(int code);

// Does the bookkeeping for an error that reaches the program without a handler, as in the
// MPI_ERROR field of a status. Returns its code.
int record(const Error& error);
inline bool has_had_error = false;

}  // namespace tidelock::mpi
