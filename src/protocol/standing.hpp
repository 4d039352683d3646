// Whether this machine is still a member of the job, for those who must not act on stale knowledge.
//
// A question gets a ticket, and is settled once a majority has vouched for this machine after it
// was asked. That needs no clock. Machines are asked by datagram, a few at a time, and also on a
// stream if a question has had to wait for them.
#pragma once

#include "protocol/cluster/membership.hpp"

namespace tidelock::protocol {

class Standing {
 public:
  using Ticket = std::uint64_t;  // counts up from 1
  enum class Way : std::uint8_t { kDatagram, kStream };
  struct Request {
    MachineId to;
    Way way;

    bool operator==(const Request&) const = default;
  };

  // Up to this many members, a registrar and its successors are all that there are.
  static constexpr std::size_t kFew = 3;
  // More would crowd the heartbeats out of their socket.
  static constexpr std::size_t kMostAwaited = 64;

  Standing(const Directory& directory, MachineId self);

  // `latest` is the last ticket that has been given out.
  void add_machine(Ticket latest);
  std::uint32_t machines() const { return static_cast<std::uint32_t>(peers_.size()); }
  void machine_changed(MachineId machine, MachineState state);
  // Those that are to be asked now to vouch for that ticket, which is the latest.
  std::vector<Request> ask(Ticket ticket, Time now);
  void vouched(MachineId machine, Ticket ticket, Way way);
  // The last ticket that a majority has vouched for.
  Ticket settled() const { return settled_; }

 private:
  struct Peer {
    MachineState state = MachineState::kLive;
    Ticket vouched = 0;
    Ticket asked = 0;
    Time asked_at{};
    Ticket owed = 0;  // the oldest that it was asked for and that a question still waits for
    Time owed_since{};
    bool needs_stream = false;  // its last answer came only that way
  };

  void count();

  const MachineId self_;
  const Time pace_;
  std::vector<Peer> peers_;
  Ticket settled_ = 0;
  Ticket latest_ = 0;
  std::size_t next_ = 0;  // to ask, counted from this machine
};

}  // namespace tidelock::protocol
