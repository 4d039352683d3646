// Datagrams between the engines of one job, proved with its key and accepted at most once.
#pragma once

#include <functional>

#include "base/fd.hpp"
#include "engine/net/session.hpp"

namespace tidelock::engine {

class DatagramSocket {
 public:
  DatagramSocket(Fd socket, const Job& job, MachineId self, const Session& session);

  int fd() const { return socket_.get(); }
  std::uint32_t bound_ip() const;  // in network order
  void send(MachineId to, Bytes payload);
  // Reads a bounded number of waiting datagrams without blocking, and passes on the genuine ones.
  // Also answers machines that are still in the roll call.
  void receive(const std::function<void(MachineId from, Bytes payload)>& handler);

 private:
  void answer_roll_call(Bytes datagram) const;

  Fd socket_;
  const Job& job_;
  MachineId self_;
  Session session_;
  Envelopes envelopes_;
  std::vector<std::byte> incoming_;
};

}  // namespace tidelock::engine
