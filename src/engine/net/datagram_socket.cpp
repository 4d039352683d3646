#include "engine/net/datagram_socket.hpp"

#include <sys/socket.h>

#include "engine/net/roll_call_message.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kLargestDatagram = 1 << 16;
constexpr int kReadsPerCall = 256;

}  // namespace

DatagramSocket::DatagramSocket(Fd socket, const Job& job, MachineId self, const Session& session)
    : socket_(std::move(socket)),
      job_(job),
      self_(self),
      session_(session),
      envelopes_(session.key(), "datagram", self, job.machines.size()),
      incoming_(kLargestDatagram) {}

std::uint32_t DatagramSocket::bound_ip() const {
  sockaddr_in address{};
  socklen_t bytes = sizeof address;
  checked(getsockname(fd(), reinterpret_cast<sockaddr*>(&address), &bytes), "getsockname");
  return address.sin_addr.s_addr;
}

void DatagramSocket::send(MachineId to, Bytes payload) {
  const Bytes datagram = envelopes_.wrap(to, payload);
  const sockaddr_in& address = job_.machines[to].address;
  // Failing to send is one more way to lose a datagram, which the protocol expects.
  sendto(fd(), datagram.data(), datagram.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

void DatagramSocket::receive(const std::function<void(MachineId from, Bytes payload)>& handler) {
  for (int reads = 0; reads < kReadsPerCall; ++reads) {
    const ssize_t size = recv(fd(), incoming_.data(), incoming_.size(), MSG_DONTWAIT);
    if (size < 0) return;
    const Bytes datagram = Bytes(incoming_).first(size);
    if (const auto letter = envelopes_.unwrap(datagram)) {
      handler(letter->from, letter->payload);
    } else {
      answer_roll_call(datagram);
    }
  }
}

void DatagramSocket::answer_roll_call(Bytes datagram) const {
  const auto call = parse_roll_call_message(datagram);
  if (!call || call->from >= job_.machines.size() || !is_proved(*call, session_.job_key)) return;
  // To the machine's own address, so that a replayed call cannot aim the answer elsewhere.
  if (const auto answer = answer_latecomer(*call, self_, session_)) {
    prove_and_send(fd(), *answer, job_.machines[call->from].address, session_.job_key);
  }
}

}  // namespace tidelock::engine
