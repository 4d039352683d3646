#include "engine/net/datagram_socket.hpp"

#include <netinet/in.h>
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

DatagramSocket::DatagramSocket(Fd socket, const Directory& directory, MachineId self,
                               const Session& session, std::function<bool()> job_may_be_over)
    : socket_(std::move(socket)),
      directory_(directory),
      self_(self),
      session_(session),
      job_may_be_over_(std::move(job_may_be_over)),
      envelopes_(session.key(), "datagram", self),
      incoming_(kLargestDatagram) {
  const int on = 1;  // or else a send that the queue refuses seems to succeed
  setsockopt(fd(), IPPROTO_IP, IP_RECVERR, &on, sizeof on);
  setsockopt(fd(), IPPROTO_IPV6, IPV6_RECVERR, &on, sizeof on);
}

// Returns false if the host's queue is full. Any other failure is one more way to lose a datagram,
// which the protocol expects.
bool DatagramSocket::offer(MachineId to, Bytes datagram) const {
  const Address& address = directory_.machine(to).address;
  for (int call = 0; call < kCallsPerSend; ++call) {
    if (send_to(fd(), datagram.data(), datagram.size(), address) >= 0) break;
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
      if (letter->from < directory_.machines()) handler(letter->from, letter->payload);
    } else {
      answer_roll_call(datagram);
    }
  }
}

void DatagramSocket::answer_roll_call(Bytes datagram) const {
  const auto call = parse_roll_call_message(datagram);
  if (!call || call->from >= directory_.machines() || !is_proved(*call, session_.job_key)) return;
  // To the machine's own address, so that a replayed call cannot aim the answer elsewhere.
  if (const auto answer = answer_latecomer(*call, self_, session_, job_may_be_over_())) {
    prove_and_send(fd(), *answer, directory_.machine(call->from).address, session_.job_key);
  }
}

}  // namespace tidelock::engine
