// What links need from a network: to carry bursts of whole frames. It may lose or repeat them, as
// long as it has the sender start again after a loss. Links number, acknowledge and lease them.
#pragma once

#include <compare>

#include "base/ids.hpp"

namespace tidelock::protocol {

// Two machines have a link for each link index that either sends on. Each rank keeps to one link
// index.
struct LinkId {
  MachineId peer = 0;
  std::uint32_t link_index = 0;
  auto operator<=>(const LinkId&) const = default;
};

struct DatagramTerms {
  std::uint16_t port = 0;  // where this machine takes a link index's datagrams; 0 if it takes none
  std::uint32_t least_frames_per_tick = UINT32_MAX;  // for datagrams to pay
};

class Transport {
 public:
  // Takes the first few frames, and returns how many. If it leaves some, it says when it has room.
  // Calls for one link come from one thread at a time, and may not call back.
  virtual std::size_t send(LinkId link, std::span<const Bytes> frames) = 0;

  // A second way for one short frame, which may lose, repeat or reorder it and say nothing.
  virtual DatagramTerms datagram_terms(std::uint32_t /*link_index*/) const { return {}; }
  // Returns whether it left.
  virtual bool send_datagram(LinkId /*link*/, std::uint16_t /*port*/, Bytes /*frame*/) {
    return false;
  }

  // Makes room for links to that many machines. One thread at a time.
  virtual void add_machines(std::size_t /*total*/) {}

 protected:
  ~Transport() = default;
};

}  // namespace tidelock::protocol
