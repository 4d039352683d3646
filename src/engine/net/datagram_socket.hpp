// Datagrams between the engines of one job, proved with its key and accepted at most once.
#pragma once

#include <functional>
#include <memory>

#include "base/fd.hpp"
#include "engine/net/session.hpp"

namespace tidelock::engine {

class DatagramSocket {
 public:
  DatagramSocket(Fd socket, const Job& job, MachineId self, const Session& session);
  ~DatagramSocket();

  int fd() const;
  void send(MachineId to, Bytes payload);
  // Reads a bounded number of waiting datagrams without blocking, and passes on the genuine ones.
  // Also answers machines that are still in the roll call.
  void receive(const std::function<void(MachineId from, Bytes payload)>& handler);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tidelock::engine
