// Probes, matched probes, and receives of the messages that those take.
#include "mpi/binding/api.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/operands.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/receiver.hpp"
#include "mpi/message/shortage.hpp"

namespace tidelock::mpi::message {
namespace {

struct Matched {
  std::unique_ptr<Arrival> arrival;
  CommPtr comm;
};

// Never destroyed, because ending a communicator sends messages.
auto& matched =
    *new HandleTable<MPI_Message, Matched>(MPI_MESSAGE_NULL, MPI_ERR_REQUEST, "message");

// Moves the message that it finds to `claimed`, unless that is null.
Arrival* look(const Comm& comm, const Route& wanted, std::unique_ptr<Arrival>* claimed) {
  if (claimed != nullptr) *claimed = receiver.claim(wanted.envelope);
  Arrival* arrival = claimed != nullptr ? claimed->get() : receiver.find(wanted.envelope);
  if (arrival != nullptr) return arrival;
  const std::optional<Error> error =
      wanted.peer == kAnyPeer ? wildcard_obstacle(comm) : obstacle(comm.context, wanted.peer);
  if (error) throw Error(*error);
  return nullptr;
}

// Takes the message that it finds, unless `handle` is null.
bool probe(int source, int tag, MPI_Comm comm, bool blocking, MPI_Message* handle,
           MPI_Status* status) {
  const CommPtr on = comm_of(comm).shared_from_this();
  const Route wanted = route_from(*on, source, tag);
  begin_call();
  if (wanted.peer == kNoPeer) {
    if (const std::optional<Error> error = obstacle(on->context, kAnyPeer)) throw Error(*error);
    copy_status(status, kProcNullStatus);
    if (handle != nullptr) *handle = MPI_MESSAGE_NO_PROC;
    return true;
  }
  if (receiver.find(wanted.envelope) == nullptr) port::poll_politely();
  std::unique_ptr<Arrival> claimed;
  const auto find = [&] { return look(*on, wanted, handle != nullptr ? &claimed : nullptr); };
  Arrival* arrival = find();
  const auto awaited = [&] { return awaited_on(wanted, port::Activity::kReceive); };
  FinalizeProbe finalize_probe;
  for (port::Waiting waiting; blocking && arrival == nullptr;) {
    waiting.note(awaited);
    if (finalize_probe.is_due()) {
      if (const auto finalized_peer = finalize_probe.finalized_peer(awaited(), on.get()))
        throw absence_of(*finalized_peer);
    }
    port::wait();
    arrival = find();
  }
  if (arrival == nullptr) return false;
  copy_status(status, status_of(arrival->route.envelope, arrival->bytes));
  if (handle != nullptr) {
    *handle = matched.insert(std::make_shared<Matched>(Matched{std::move(claimed), on}));
  }
  return true;
}

void start_matched(Receive& receive, void* buffer, MPI_Count count, MPI_Datatype datatype,
                   MPI_Message& handle) {
  begin_call();
  if (handle == MPI_MESSAGE_NO_PROC) {
    Incoming({{}, kNoPeer}, buffer, count, datatype).start(receive);
  } else {
    const Matched& message = matched.get(handle);
    receive.comm = message.comm;
    try {
      const Incoming incoming(message.arrival->route, buffer, count, datatype);
      receive.start(*message.arrival, buffer, count, *incoming.type);
    } catch (const Error& error) {
      throw_on(receive, error);
    }
    matched.erase(handle);
  }
  handle = MPI_MESSAGE_NULL;
}

}  // namespace
}  // namespace tidelock::mpi::message

namespace tidelock::api {

using mpi::message::probe;

void Probe(int source, int tag, MPI_Comm comm, MPI_Status* status) {
  probe(source, tag, comm, true, nullptr, status);
}

void Iprobe(int source, int tag, MPI_Comm comm, int* flag, MPI_Status* status) {
  *flag = probe(source, tag, comm, false, nullptr, status);
}

void Mprobe(int source, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  probe(source, tag, comm, true, message, status);
}

void Improbe(int source, int tag, MPI_Comm comm, int* flag, MPI_Message* message,
             MPI_Status* status) {
  *message = MPI_MESSAGE_NULL;
  *flag = probe(source, tag, comm, false, message, status);
}

void Mrecv(void* buf, MPI_Count count, MPI_Datatype datatype, MPI_Message* message,
           MPI_Status* status) {
  mpi::message::Receive receive;
  mpi::message::start_matched(receive, buf, count, datatype, *message);
  mpi::message::see_through([&] { receive.wait_until_done(); });
  mpi::copy_status(status, receive.status);
  if (receive.error() != nullptr) throw_on(receive, *receive.error());
}

void Imrecv(void* buf, MPI_Count count, MPI_Datatype datatype, MPI_Message* message,
            MPI_Request* request) {
  auto receive = std::make_shared<mpi::message::Receive>();
  mpi::message::start_matched(*receive, buf, count, datatype, *message);
  *request = mpi::new_handle(std::move(receive));
}

}  // namespace tidelock::api
