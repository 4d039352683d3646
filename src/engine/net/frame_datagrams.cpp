#include "engine/net/frame_datagrams.hpp"

#include <netinet/in.h>
#include <sodium.h>
#include <sys/socket.h>

namespace tidelock::engine {
namespace {

struct Label {
  MachineId from;
  MachineId to;
  std::uint64_t link_index;
};

constexpr std::size_t kProofBytes = crypto_shorthash_BYTES;
using Datagram = std::array<std::byte, kProofBytes + sizeof(Label) + protocol::kMostShortFrame>;

// A thread sends from the socket that it read last, since another core is polling any other.
thread_local std::size_t last_read = 0;

}  // namespace

FrameDatagrams::FrameDatagrams(const Directory& directory, MachineId self, const Key& session_key,
                               const Ip& ip, std::size_t sets)
    : directory_(directory),
      self_(self),
      key_(keyed_hash(session_key, std::as_bytes(std::span(std::string_view("frames"))))) {
  while (sockets_.size() <
         std::min<std::size_t>(sets, protocol::data::Links::most_per_peer(directory))) {
    Fd fd = try_datagram_socket(ip);
    const std::uint16_t port = local_address(checked(fd.get(), "socket")).port;
    sockets_.push_back({std::move(fd), port});
  }
}

// SipHash, which is quicker on short texts than the envelopes' BLAKE2b.
std::uint64_t FrameDatagrams::proof_of(Bytes text) const {
  std::uint64_t proof = 0;
  static_assert(sizeof proof == kProofBytes && crypto_shorthash_KEYBYTES <= sizeof(Key));
  crypto_shorthash(reinterpret_cast<unsigned char*>(&proof),
                   reinterpret_cast<const unsigned char*>(text.data()), text.size(), key_.data());
  return proof;
}

bool FrameDatagrams::send(protocol::LinkId link, std::uint16_t port, Bytes frame) const {
  Datagram datagram;
  std::byte* text = datagram.data() + kProofBytes;
  std::byte* end =
      std::ranges::copy(frame, wire::put(text, Label{self_, link.peer, link.link_index})).out;
  wire::put(datagram.data(), proof_of({text, end}));
  const Address address{directory_.machine(link.peer).address.ip, port};
  return send_to(fd(last_read), datagram.data(), end - datagram.data(), address) > 0;
}

bool FrameDatagrams::read(protocol::DataPath& data, protocol::Turn& turn, std::size_t set) const {
  alignas(std::uint64_t) Datagram datagram;
  last_read = set;
  const ssize_t size = recv(fd(set), datagram.data(), datagram.size(), 0);
  if (size < 0) return false;
  Bytes rest = Bytes(datagram).first(size);
  const auto proof = wire::take<std::uint64_t>(rest);
  if (proof != proof_of(rest)) return true;
  if (const auto label = wire::take<Label>(rest); label && label->to == self_) {
    data.input().receive_datagram(
        turn, {label->from, static_cast<std::uint32_t>(label->link_index)}, rest);
  }
  return true;
}

}  // namespace tidelock::engine
