// The handles of requests, and waiting for one.
#include "mpi/message/request.hpp"

#include <vector>

#include "mpi/message/finalize_probe.hpp"
#include "mpi/port/python.hpp"

namespace tidelock::mpi {
namespace {

using detail::requests;

auto& orphans = *new std::vector<RequestPtr>;  // freed by the program before they were done

}  // namespace

void keep_buffers(const MPI_Request* handle) {
  using port::python::Class;
  if (!port::python::is_running()) return;
  const RequestPtr request = existing_request(*handle);
  const auto uses_buffers = [&] { return request->persistent || !request->done(); };
  if (!uses_buffers()) return;
  request->owner = port::python::owner_of(
      handle, request->persistent ? Class::kPersistentRequest : Class::kRequest);
  if (!uses_buffers()) request->owner.reset();
}

void adopt(RequestPtr request) {
  // Sweeping only when the vector would grow keeps the cost constant for each request.
  if (orphans.size() == orphans.capacity()) {
    // A check may run the program's operator, and so let in another thread.
    for (RequestPtr& orphan : std::exchange(orphans, {})) {
      if (!orphan->check()) orphans.push_back(std::move(orphan));
    }
    orphans.reserve(2 * orphans.size());
  }
  orphans.push_back(std::move(request));
}

std::vector<RequestPtr> freed_requests() {
  std::vector<RequestPtr> freed = orphans;
  std::erase_if(freed, [](const RequestPtr& orphan) { return !orphan->comm; });
  return freed;
}

void Request::fail(Error error) {
  if (!error_) error_ = std::make_unique<Error>(std::move(error));
  complete();
  ++failures;
}

void Request::wait_until_done() {
  message::wait_for(*this, [this] { return check(); });
}

void Request::wait() {
  wait_until_done();
  if (error_) throw Error(*error_);
}

const RequestPtr& existing_request(MPI_Request handle) { return requests.share(handle); }

RequestPtr take_request(MPI_Request& handle) {
  RequestPtr request = requests.erase(handle);
  handle = MPI_REQUEST_NULL;
  if (request->active && !request->done()) adopt(request);
  return request;
}

void throw_on(const Request& request, Error error) {
  if (request.win != MPI_WIN_NULL) {
    error.on(request.win);
  } else if (request.file != MPI_FILE_NULL) {
    error.on(request.file);
  } else if (request.comm) {
    throw_on(*request.comm, std::move(error));
  }
  throw error;
}

}  // namespace tidelock::mpi
