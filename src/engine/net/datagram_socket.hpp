// Datagrams between the engines of one job, proved with its key and accepted at most once.
//
// On a slow link, the host's own streams keep its queue full: TCP hears of a refusal there and
// tries again at once. Datagrams do the same, or else few heartbeats would leave.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "base/directory.hpp"
#include "base/fd.hpp"
#include "engine/net/session.hpp"

namespace tidelock::engine {

class DatagramSocket {
 public:
  DatagramSocket(Fd socket, const Directory& directory, MachineId self, const Session& session,
                 std::function<bool()> job_may_be_over);

  int fd() const { return socket_.get(); }
  Ip bound_ip() const { return local_address(fd()).ip; }
  // Any thread may call these two.
  void send(MachineId to, Bytes payload);
  // Tries again what the host's queue has refused. While it returns true, call it every 1 ms.
  bool send_refused();
  // Reads a bounded number of waiting datagrams without blocking, and passes on the genuine ones.
  // Also answers machines that are still in the roll call.
  void receive(const std::function<void(MachineId from, Bytes payload)>& handler);

 private:
  struct Refused {
    MachineId to;
    std::vector<std::byte> datagram;
    int tries = 0;
  };

  bool offer(MachineId to, Bytes datagram) const;
  void answer_roll_call(Bytes datagram) const;

  Fd socket_;
  const Directory& directory_;
  MachineId self_;
  Session session_;
  std::function<bool()> job_may_be_over_;
  Envelopes envelopes_;
  std::vector<std::byte> incoming_;
  std::mutex sending_;
  std::deque<Refused> refused_;
};

}  // namespace tidelock::engine
