// Error handlers: what happens between a failed call and its return.
#pragma once

#include <memory>

#include "mpi/core/error.hpp"

namespace tidelock::mpi {

// Each runs the object's handler and returns the code for the program. They are defined beside the
// objects, as `object ? object->errhandler.raise(handle, error) : raise_unattached(error)`.
int raise(MPI_Comm comm, const Error& error);
int raise(MPI_Win win, const Error& error);

// For an error that belongs to no live object. Runs the handler of MPI_COMM_SELF, or that of
// MPI_COMM_WORLD if the program has set only that one, as programs older than MPI 4.0 do.
int raise_unattached(const Error& error);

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

  int raise(MPI_Comm owner, const Error& error) const;
  int raise(MPI_Win owner, const Error& error) const;
  int raise(MPI_File owner, const Error& error) const;
  // MPI_*_call_errhandler.
  void call(MPI_Comm owner, int code) const;
  void call(MPI_Win owner, int code) const;
  void call(MPI_File owner, int code) const;

 private:
  std::shared_ptr<Errhandler> handler_;  // null for the default
};

// Does the bookkeeping for an error that reaches the program without a handler, as in the
// MPI_ERROR field of a status. Returns its code.
int record(const Error& error);

}  // namespace tidelock::mpi
