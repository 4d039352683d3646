// Starting, cancelling and freeing requests, and the requests that a program defines itself.
#include <span>

#include "mpi/binding/api.hpp"
#include "mpi/message/connections.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/request.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi {
namespace {

struct GeneralizedRequest final : Request {
  void prepare_status() override { note(port::call_out(on_query, state, &status), "query"); }
  void on_free() override { note(port::call_out(on_release, state), "free"); }
  void cancel() override {
    const int code = port::call_out(on_cancel, state, done() ? 1 : 0);
    if (code != MPI_SUCCESS) throw Error(code, "the request's cancel function failed");
  }

  void note(int code, const char* callback) {
    if (code != MPI_SUCCESS) fail(Error(code, "the request's {} function failed", callback));
  }

  MPI_Grequest_query_function* on_query = nullptr;
  MPI_Grequest_free_function* on_release = nullptr;
  MPI_Grequest_cancel_function* on_cancel = nullptr;
  void* state = nullptr;
  bool freed = false;  // before it was done, so its handle lives on for MPI_Grequest_complete
};

GeneralizedRequest* as_generalized(Request& request) {
  return dynamic_cast<GeneralizedRequest*>(&request);
}

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Start(MPI_Request* handle) { Startall(1, handle); }

void Startall(int count, MPI_Request* handles) {
  check_count(count);
  message::begin_call();
  port::poll();
  for (MPI_Request handle : std::span(handles, count)) {
    Request& request = *existing_request(handle);
    on_behalf_of(request, [&] {
      if (!request.persistent) throw Error(MPI_ERR_REQUEST, "the request is not persistent");
      if (request.active) throw Error(MPI_ERR_REQUEST, "the request is already active");
      request.reset();
      request.probe_of_tests.reset();
      request.restart();
      request.active = true;
    });
  }
}

void Cancel(MPI_Request* handle) {
  // Another thread may end the handle while this one waits for the answer.
  const RequestPtr kept = existing_request(*handle);
  Request& request = *kept;
  on_behalf_of(request, [&] {
    if (!request.active) throw Error(MPI_ERR_REQUEST, "the persistent request is not active");
    if (!request.done() || as_generalized(request) != nullptr) request.cancel();
  });
  port::wake_threads();
}

void Request_free(MPI_Request* handle) {
  GeneralizedRequest* generalized = as_generalized(*existing_request(*handle));
  if (generalized != nullptr && !generalized->done()) {
    generalized->freed = true;
    *handle = MPI_REQUEST_NULL;
    return;
  }
  const RequestPtr request = take_request(*handle);
  request->on_free();
  if (generalized != nullptr && request->error() != nullptr) throw Error(*request->error());
}

void Comm_disconnect(MPI_Comm* comm) {
  const CommPtr ending = comm_of(*comm).shared_from_this();
  for (const RequestPtr& request : freed_requests()) {
    if (request->comm != ending) continue;
    message::begin_call();
    message::wait_for(
        *request, [&] { return request->check() || request->interruption() || request->check(); });
  }
  message::connections::disconnect(*ending);
  Comm_free(comm);
}

void Grequest_start(MPI_Grequest_query_function* query_fn, MPI_Grequest_free_function* free_fn,
                    MPI_Grequest_cancel_function* cancel_fn, void* extra_state,
                    MPI_Request* handle) {
  auto request = std::make_shared<GeneralizedRequest>();
  request->on_query = &deref(query_fn, "query_fn");
  request->on_release = &deref(free_fn, "free_fn");
  request->on_cancel = &deref(cancel_fn, "cancel_fn");
  request->state = extra_state;
  *handle = new_handle(std::move(request));
}

void Grequest_complete(MPI_Request handle) {
  GeneralizedRequest* request = as_generalized(*existing_request(handle));
  if (request == nullptr) throw Error(MPI_ERR_REQUEST, "the request is not a generalized one");
  request->complete();
  port::wake_threads();
  if (request->freed) Request_free(&handle);
}

}  // namespace tidelock::api
