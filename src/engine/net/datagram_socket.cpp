// A datagram is a header, a payload, and a keyed hash of both.
#include "engine/net/datagram_socket.hpp"

#include <sodium.h>
#include <sys/socket.h>

#include <cstring>

#include "engine/net/roll_call_message.hpp"

namespace tidelock::engine {
namespace {

struct Header {
  MachineId from;
  MachineId to;
  std::uint64_t serial;  // counts from 1 for each pair
};
static_assert(sizeof(Header) == 16);

using Proof = std::array<unsigned char, crypto_verify_16_BYTES>;

constexpr std::size_t kLargestDatagram = 1 << 16;
constexpr int kReadsPerCall = 256;

// Accepts each serial number once, and tolerates some reordering.
class ReplayWindow {
 public:
  bool accept(std::uint64_t serial) {
    if (serial > newest_) {
      seen_ = serial - newest_ < kWidth ? seen_ << (serial - newest_) : 0;
      newest_ = serial;
    }
    const std::uint64_t age = newest_ - serial;
    if (age >= kWidth || ((seen_ >> age) & 1) != 0) return false;
    seen_ |= std::uint64_t{1} << age;
    return true;
  }

 private:
  static constexpr std::uint64_t kWidth = 64;
  std::uint64_t newest_ = 0;
  std::uint64_t seen_ = 0;  // bit i stands for newest_ - i
};

Proof proof_of(Bytes bytes, const Key& key) {
  Proof proof;
  crypto_generichash(proof.data(), proof.size(),
                     reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), key.data(),
                     key.size());
  return proof;
}

}  // namespace

struct DatagramSocket::State {
  struct Peer {
    sockaddr_in address;
    std::uint64_t sent = 0;
    ReplayWindow received;
  };

  Fd socket;
  MachineId self;
  Session session;
  std::vector<Peer> peers;
  std::vector<std::byte> outgoing;
  std::vector<std::byte> incoming = std::vector<std::byte>(kLargestDatagram);

  // Returns the sender of a genuine datagram that has not been seen before.
  std::optional<MachineId> admit(Bytes datagram) {
    if (datagram.size() < sizeof(Header) + sizeof(Proof)) return std::nullopt;
    Header header;
    std::memcpy(&header, datagram.data(), sizeof header);
    if (header.to != self || header.from >= peers.size()) return std::nullopt;
    const Bytes proved = datagram.first(datagram.size() - sizeof(Proof));
    const auto* proof = reinterpret_cast<const unsigned char*>(proved.data() + proved.size());
    if (crypto_verify_16(proof_of(proved, session.key).data(), proof) != 0) return std::nullopt;
    if (!peers[header.from].received.accept(header.serial)) return std::nullopt;
    return header.from;
  }

  void answer_roll_call(Bytes datagram) const {
    const auto call = parse_roll_call_message(datagram);
    if (!call || call->from >= peers.size() || !is_proved(*call, session.job_key)) return;
    // To the machine's own address, so that a replayed call cannot aim the answer elsewhere.
    if (const auto answer = answer_latecomer(*call, self, session)) {
      prove_and_send(socket.get(), *answer, peers[call->from].address, session.job_key);
    }
  }
};

DatagramSocket::DatagramSocket(Fd socket, const Job& job, MachineId self, const Session& session)
    : state_(new State{std::move(socket), self, session}) {
  for (const MachineEntry& machine : job.machines) state_->peers.push_back({machine.address});
}

DatagramSocket::~DatagramSocket() = default;

int DatagramSocket::fd() const { return state_->socket.get(); }

void DatagramSocket::send(MachineId to, Bytes payload) {
  State::Peer& peer = state_->peers[to];
  std::vector<std::byte>& datagram = state_->outgoing;
  const Header header{state_->self, to, ++peer.sent};
  const std::size_t proved = sizeof header + payload.size();
  datagram.resize(proved + sizeof(Proof));
  std::memcpy(datagram.data(), &header, sizeof header);
  std::copy(payload.begin(), payload.end(), datagram.begin() + sizeof header);
  const Proof proof = proof_of(Bytes(datagram).first(proved), state_->session.key);
  std::memcpy(datagram.data() + proved, &proof, sizeof proof);
  // Failing to send is one more way to lose a datagram, which the protocol expects.
  sendto(fd(), datagram.data(), datagram.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&peer.address), sizeof peer.address);
}

void DatagramSocket::receive(const std::function<void(MachineId from, Bytes payload)>& handler) {
  for (int reads = 0; reads < kReadsPerCall; ++reads) {
    const ssize_t size = recv(fd(), state_->incoming.data(), state_->incoming.size(), MSG_DONTWAIT);
    if (size < 0) return;
    const Bytes datagram = Bytes(state_->incoming).first(size);
    if (const auto from = state_->admit(datagram)) {
      handler(*from, datagram.subspan(sizeof(Header), size - sizeof(Header) - sizeof(Proof)));
    } else {
      state_->answer_roll_call(datagram);
    }
  }
}

}  // namespace tidelock::engine
