// An operation that completes later. Messages, collectives and windows each subclass it.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "mpi/comm/comm.hpp"
#include "mpi/core/error.hpp"
#include "mpi/message/status.hpp"
#include "mpi/port/python_owner.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi {

namespace message {
class FinalizeProbe;
}

class Request {
 public:
  Request() = default;
  virtual ~Request() = default;
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;

  // After either of these the operation must never touch the program's buffers again.
  void complete() {
    done_ = true;
    if (owner && !persistent) owner.reset();
  }
  void fail(Error error);  // the first error stands
  // Makes it a fresh, unfinished operation.
  void reset() {
    done_ = false;
    error_.reset();
    status = kEmptyStatus;
  }

  bool done() const { return done_; }
  // The same, after giving it the chance to refresh().
  bool check() {
    if (!done_) refresh();
    return done_;
  }
  const Error* error() const { return error_.get(); }  // null unless it failed
  // Makes progress until it is done, and throws its error if it failed.
  void wait();
  // The same, but leaves the error in the request.
  void wait_until_done();
  // While it is not done.
  virtual port::Awaited awaited() const { return {}; }
  // One of the awaited ranks is in MPI_Finalize, and will never do its part.
  virtual void do_without(Rank /*finalized_peer*/) {}

  // MPI_Start on a persistent request, after reset().
  virtual void restart() {}
  // MPI_Cancel on an unfinished request.
  virtual void cancel() {
    throw Error(MPI_ERR_REQUEST, "this kind of request cannot be cancelled");
  }
  // Called whenever the program tests or waits for it and it is not done. It may complete it.
  virtual void refresh() {}
  // An error that ends a wait although the request stays pending.
  virtual std::optional<Error> interruption() { return std::nullopt; }
  // Called in the program's own call, before it reads the status of a finished request.
  virtual void prepare_status() {}
  // Called once, in the call that ends the program's handle. It may fail the request.
  virtual void on_free() {}
  // See shelter.hpp. Only prepare_status() and on_free() may touch the program's buffers
  // afterwards.
  virtual void shelter() {}

  MPI_Status status = kEmptyStatus;
  // Whose handler gets the error. Set one of them before new_handle().
  CommPtr comm;
  MPI_Win win = MPI_WIN_NULL;
  MPI_File file = MPI_FILE_NULL;
  // Of a persistent request: set `persistent`, and clear `active` until the first MPI_Start.
  bool persistent = false;
  bool active = true;
  std::shared_ptr<message::FinalizeProbe> probe_of_tests;
  port::python::Owner owner;  // of its buffers, for as long as it may use them

  // Counts failed requests, so that a wait on many need not look at each in turn.
  static inline std::uint64_t failures = 0;

 private:
  bool done_ = false;
  std::unique_ptr<Error> error_;
};

using RequestPtr = std::shared_ptr<Request>;

namespace detail {
// Never destroyed, because ending a request can send messages.
inline auto& requests =
    *new HandleTable<MPI_Request, Request>(MPI_REQUEST_NULL, MPI_ERR_REQUEST, "request");
}  // namespace detail

// Gives a request to the program. One that is freed early is kept until it is done.
inline MPI_Request new_handle(RequestPtr request) {
  return detail::requests.insert(std::move(request));
}

// Null for MPI_REQUEST_NULL. Throws MPI_ERR_REQUEST for a bad handle.
inline Request* request_of(MPI_Request handle) {
  return handle == MPI_REQUEST_NULL ? nullptr : &detail::requests.get(handle);
}
const RequestPtr& existing_request(MPI_Request handle);  // throws for MPI_REQUEST_NULL too
// For the handle that a call has just written. Other threads may enter the library meanwhile.
void keep_buffers(const MPI_Request* handle);
// Keeps a request that nobody waits for until it is done.
void adopt(RequestPtr request);
// Those that the program has freed, and that may not be done.
std::vector<RequestPtr> freed_requests();
// Ends a handle, and sets it to MPI_REQUEST_NULL.
RequestPtr take_request(MPI_Request& handle);

// Throws `error` for the handler that `request` names.
[[noreturn]] void throw_on(const Request& request, Error error);

// Runs `action`, whose errors go to the request's own handler.
template <class Action>
void on_behalf_of(const Request& request, Action action) {
  try {
    action();
  } catch (const Error& error) {
    throw_on(request, error);
  }
}

}  // namespace tidelock::mpi
