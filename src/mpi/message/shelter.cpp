#include "mpi/message/shelter.hpp"

#include "mpi/datatype/cursor.hpp"
#include "mpi/message/receiver.hpp"
#include "mpi/port/python.hpp"

namespace tidelock::mpi::message {

void shelter_requests() {
  if (!std::exchange(any_unsheltered, false)) return;
  mpi::detail::requests.for_each([](MPI_Request, Request& request) { request.shelter(); });
}

void shelter_receives() {
  for (Receive* receive : receiver.unfinished()) {
    if (receive->is_the_programs()) receive->shelter();
  }
}

std::unique_ptr<ShelteredBuffers> ShelteredBuffers::if_needed() {
  return port::python::is_running() ? std::make_unique<ShelteredBuffers>() : nullptr;
}

std::byte* ShelteredBuffers::add(const void* buffer, std::int64_t count, const Datatype& type,
                                 Use use) {
  copies_.push_back({const_cast<void*>(buffer), count, type.share(), use,
                     std::make_unique_for_overwrite<std::byte[]>(count * type.size)});
  return copies_.back().bytes.get();
}

void ShelteredBuffers::load() {
  for (const Copy& copy : copies_) Cursor(*copy.type, copy.count).pack(copy.buffer, copy.packed());
  loaded_ = true;
}

void ShelteredBuffers::store() {
  if (!std::exchange(loaded_, false)) return;
  for (const Copy& copy : copies_) {
    if (copy.use == Use::kOutput) Cursor(*copy.type, copy.count).unpack(copy.buffer, copy.packed());
  }
}

}  // namespace tidelock::mpi::message
