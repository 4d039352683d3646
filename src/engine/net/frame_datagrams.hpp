// Sends and receives the frames that bypass their streams. Each set of connections has a UDP
// socket, which its worker reads directly. Any thread may call.
//
// A datagram begins with a keyed hash of the rest. Its frame's number makes a replay harmless.
#pragma once

#include "base/fd.hpp"
#include "engine/net/proof.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::engine {

class FrameDatagrams {
 public:
  // Opens at most `sets` sockets, on free ports of `ip`.
  FrameDatagrams(const Directory& directory, MachineId self, const Key& session_key, const Ip& ip,
                 std::size_t sets);

  std::size_t sets() const { return sockets_.size(); }
  int fd(std::size_t set) const { return sockets_[set].fd.get(); }
  std::uint16_t port(std::uint32_t link_index) const { return sockets_[link_index % sets()].port; }

  bool send(protocol::LinkId link, std::uint16_t port, Bytes frame) const;
  // Passes on one datagram. Returns whether there was any.
  bool read(protocol::DataPath& data, protocol::Turn& turn, std::size_t set) const;

 private:
  struct Socket {
    Fd fd;
    std::uint16_t port;
  };

  std::uint64_t proof_of(Bytes text) const;

  const Directory& directory_;
  const MachineId self_;
  const Key key_;
  std::vector<Socket> sockets_;
};

}  // namespace tidelock::engine
