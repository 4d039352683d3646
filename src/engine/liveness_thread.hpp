// Sends and hears heartbeats on a thread of its own, so that no work delays them. It falls silent
// while any other thread of the engine is stuck, which the job then takes for a pause. If a disk is
// the cause, it says so.
#pragma once

#include <thread>

#include "engine/net/datagram_socket.hpp"
#include "protocol/machine.hpp"

namespace tidelock::engine {

class LivenessThread {
 public:
  // `last_turn` gives the running time at which the slowest of the other threads began a turn.
  LivenessThread(protocol::Machine& machine, DatagramSocket& datagrams,
                 std::function<Time()> last_turn);
  ~LivenessThread();

 private:
  void run();

  protocol::Machine& machine_;
  DatagramSocket& datagrams_;
  std::function<Time()> last_turn_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace tidelock::engine
