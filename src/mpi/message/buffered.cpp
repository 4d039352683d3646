// Buffered sends. An attached buffer sets how much may be waiting; the copies are on the heap, so
// they never fragment it and they outlive its communicator.
#include <algorithm>
#include <list>

#include "mpi/binding/api.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi {

struct SendBuffer {
  void* address;
  std::int64_t size;
  std::int64_t used = 0;
  std::uint64_t parcels_made = 0;
};

namespace message {
namespace {

using BufferPtr = std::shared_ptr<SendBuffer>;

constexpr std::int64_t kParcelOverhead = 64;
static_assert(kParcelOverhead <= MPI_BSEND_OVERHEAD);

struct Parcel {
  BufferPtr buffer;
  std::uint64_t number;
  std::vector<std::byte> copy;
  Send send;
};

BufferPtr process_buffer;
std::list<Parcel> parcels;  // oldest first
std::size_t parcels_after_sweep = 0;

// Frees the space of messages that have left: all, or only up to the oldest that has not.
void reap(bool all) {
  for (auto parcel = parcels.begin(); parcel != parcels.end();) {
    if (parcel->send.done()) {
      parcel->buffer->used -= std::ssize(parcel->copy) + kParcelOverhead;
      parcel = parcels.erase(parcel);
    } else if (all) {
      ++parcel;
    } else {
      return;
    }
  }
  parcels_after_sweep = parcels.size();
}

// Completes `request`, or fails it if the peer is already known to be lost.
void send_buffered(Request& request, const Comm& comm, const Outgoing& message) {
  message::begin_call();
  if (message.route.peer == kNoPeer) return complete_without_peer(request, message.route);
  const BufferPtr& buffer = comm.send_buffer ? comm.send_buffer : process_buffer;
  if (!buffer) throw Error(MPI_ERR_BUFFER, "no buffer is attached for buffered sends");
  const std::int64_t needed = message.bytes + kParcelOverhead;
  const auto fits = [&] {
    return buffer->address == MPI_BUFFER_AUTOMATIC || needed <= buffer->size - buffer->used;
  };
  port::poll();
  // An automatic buffer always fits, and sweeping when the list has doubled costs little.
  reap(!fits() || parcels.size() > 2 * parcels_after_sweep);
  if (!fits()) {
    throw Error(MPI_ERR_BUFFER, "a message of {} bytes does not fit the {} left in the buffer",
                message.bytes, buffer->size - buffer->used);
  }
  std::vector<std::byte> copy = packed_copy(message);
  Parcel& parcel = parcels.emplace_back();
  parcel.buffer = buffer;
  parcel.number = ++buffer->parcels_made;
  parcel.copy = std::move(copy);
  buffer->used += needed;
  parcel.send.start(message.route, parcel.copy);
  if (parcel.send.error() != nullptr) request.fail(*parcel.send.error());
  request.complete();
}

class PersistentBufferedSend final : public Request {
 public:
  explicit PersistentBufferedSend(Outgoing message) : message_(std::move(message)) {}
  void restart() override { send_buffered(*this, *comm, message_); }

 private:
  Outgoing message_;
};

// Done when the messages that were in the buffer at its creation have left.
class Flush final : public Request {
 public:
  explicit Flush(BufferPtr buffer)
      : buffer_(std::move(buffer)), last_(buffer_ ? buffer_->parcels_made : 0) {
    message::begin_call();
  }

  void refresh() override {
    reap(false);
    if (first_unsent() == nullptr) complete();
  }

  port::Awaited awaited() const override {
    const Send* send = first_unsent();
    return send != nullptr ? send->awaited() : port::Awaited{};
  }

  void do_without(Rank finalized_peer) override {
    for (Parcel& parcel : parcels) {
      if (awaits(parcel) && parcel.send.awaited().ranks.front() == finalized_peer)
        parcel.send.do_without(finalized_peer);
    }
  }

 private:
  bool awaits(const Parcel& parcel) const {
    return parcel.buffer == buffer_ && parcel.number <= last_ && !parcel.send.done();
  }

  const Send* first_unsent() const {
    const auto found =
        std::ranges::find_if(parcels, [this](const Parcel& each) { return awaits(each); });
    return found != parcels.end() ? &found->send : nullptr;
  }

  BufferPtr buffer_;
  std::uint64_t last_;
};

void attach(BufferPtr& slot, void* address, MPI_Count size) {
  if (slot) throw Error(MPI_ERR_BUFFER, "a buffer is already attached");
  if (address == MPI_BUFFER_AUTOMATIC) size = 0;
  if (size < 0) throw Error(MPI_ERR_ARG, "the buffer's size {} is negative", size);
  if (address == nullptr && size > 0) throw Error(MPI_ERR_BUFFER, "the buffer is a null pointer");
  slot = std::make_shared<SendBuffer>(SendBuffer{address, size});
}

void detach(BufferPtr& slot, void* address_out, MPI_Count* size) {
  Flush(slot).wait();
  *static_cast<void**>(address_out) = slot ? slot->address : nullptr;
  *size = slot ? slot->size : 0;
  slot.reset();
}

}  // namespace
}  // namespace message
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;
using message::Flush;
using message::make_request;
using message::process_buffer;
using message::route_to;

void Bsend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
           MPI_Comm comm) {
  const Comm& on = comm_of(comm);
  Request send;
  message::send_buffered(send, on, {route_to(on, dest, tag), buf, count, datatype});
  send.wait();
}

void Ibsend(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
            MPI_Comm comm, MPI_Request* request) {
  Comm& on = comm_of(comm);
  auto send = make_request<Request>(on);
  message::send_buffered(*send, on, {route_to(on, dest, tag), buf, count, datatype});
  *request = new_handle(std::move(send));
}

void Bsend_init(const void* buf, MPI_Count count, MPI_Datatype datatype, int dest, int tag,
                MPI_Comm comm, MPI_Request* request) {
  Comm& on = comm_of(comm);
  *request = message::new_persistent_handle(make_request<message::PersistentBufferedSend>(
      on, message::Outgoing(route_to(on, dest, tag), buf, count, datatype)));
}

void Buffer_attach(void* buffer, MPI_Count size) { message::attach(process_buffer, buffer, size); }

void Buffer_detach(void* buffer_addr, MPI_Count* size) {
  message::detach(process_buffer, buffer_addr, size);
}

void Buffer_flush() { Flush(process_buffer).wait(); }

void Buffer_iflush(MPI_Request* request) {
  *request = new_handle(std::make_shared<Flush>(process_buffer));
}

void Comm_attach_buffer(MPI_Comm comm, void* buffer, MPI_Count size) {
  message::attach(comm_of(comm).send_buffer, buffer, size);
}

void Comm_detach_buffer(MPI_Comm comm, void* buffer_addr, MPI_Count* size) {
  message::detach(comm_of(comm).send_buffer, buffer_addr, size);
}

void Comm_flush_buffer(MPI_Comm comm) { Flush(comm_of(comm).send_buffer).wait(); }

void Comm_iflush_buffer(MPI_Comm comm, MPI_Request* request) {
  Comm& on = comm_of(comm);
  *request = new_handle(make_request<Flush>(on, on.send_buffer));
}

}  // namespace tidelock::api
