#include "engine/net/datagram_socket.hpp"

#include <sys/socket.h>

#include "engine/net/roll_call_message.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kLargestDatagram = 1 << 16;
constexpr int kReadsPerCall = 256;
constexpr std::size_t kMostRefused = 16;
constexpr int kMostTries = 100;
constexpr int kCallsPerSend = 4;  // one may fail with the ICMP error of an earlier datagram

}  // namespace

DatagramSocket::DatagramSocket(Fd socket, const Job& job, MachineId self, const Session& session)
    : socket_(std::move(socket)),
      job_(job),
      self_(self),
      session_(session),
      envelopes_(session.key(), "datagram", self, job.machines.size()),
      incoming_(kLargestDatagram) {
  const int on = 1;  // or else a send that the queue refuses seems to succeed
  setsockopt(fd(), IPPROTO_IP, IP_RECVERR, &on, sizeof on);
}

std::uint32_t DatagramSocket::bound_ip() const {
  sockaddr_in address{};
  socklen_t bytes = sizeof address;
  checked(getsockname(fd(), reinterpret_cast<sockaddr*>(&address), &bytes), "getsockname");
  return address.sin_addr.s_addr;
}

// Returns false if the host's queue is full. Any other failure is one more way to lose a datagram,
// which the protocol expects.
bool DatagramSocket::offer(MachineId to, Bytes datagram) const {
  const sockaddr_in& address = job_.machines[to].address;
  for (int call = 0; call < kCallsPerSend; ++call) {
    if (sendto(fd(), datagram.data(), datagram.size(), MSG_DONTWAIT,
               reinterpret_cast<const sockaddr*>(&address), sizeof address) >= 0) {
      break;
    }
    if (errno == ENOBUFS) return false;
  }
  return true;
}

void DatagramSocket::send(MachineId to, Bytes payload) {
  const std::lock_guard lock(sending_);
  const Bytes datagram = envelopes_.wrap(to, payload);
  if (offer(to, datagram)) return;
  refused_.push_back({to, {datagram.begin(), datagram.end()}});
  if (refused_.size() > kMostRefused) refused_.pop_front();
}

bool DatagramSocket::send_refused() {
  const std::lock_guard lock(sending_);
  for (; !refused_.empty(); refused_.pop_back()) {
    Refused& newest = refused_.back();
    if (!offer(newest.to, newest.datagram) && ++newest.tries < kMostTries) return true;
  }
  return false;
}

void DatagramSocket::receive(const std::function<void(MachineId from, Bytes payload)>& handler) {
  for (int reads = 0; reads < kReadsPerCall; ++reads) {
    const ssize_t size = recv(fd(), incoming_.data(), incoming_.size(), MSG_DONTWAIT);
    if (size < 0) {
      // Reports by ICMP prove nothing, but they keep the socket ready until they are read.
      if (recv(fd(), nullptr, 0, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return;
      continue;
    }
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
