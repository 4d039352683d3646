// How machines show each other that they have a key: by a hash of their words under it. No I/O.
#pragma once

#include <optional>
#include <unordered_map>

#include "base/directory.hpp"

namespace tidelock::engine {

// BLAKE2b. Serves as a proof, and as a new key that only holders of `key` can make.
Key keyed_hash(const Key& key, Bytes text);

// Wraps messages between the engines of one run, so that each is accepted once, by its receiver
// alone, and only as it was sent. Datagrams travel so, and so do the greetings on a connection.
// One thread may wrap while another unwraps.
class Envelopes {
 public:
  static constexpr std::size_t kOverhead = 32;

  struct Letter {
    MachineId from;
    Bytes payload;
  };

  // An envelope that was made for one `use` is no good for another.
  Envelopes(const Key& session_key, std::string_view use, MachineId self);

  // Valid until the next call.
  Bytes wrap(MachineId to, Bytes payload);
  // The sender may be a machine that this one has yet to hear of.
  std::optional<Letter> unwrap(Bytes envelope);

 private:
  struct Peer {
    std::uint64_t newest = 0;  // the highest serial number received
    std::uint64_t seen = 0;    // bit i stands for newest - i, which allows for some reordering

    bool accept(std::uint64_t serial);
  };

  Key key_;
  MachineId self_;
  std::unordered_map<MachineId, Peer> senders_;        // only for unwrap()
  std::unordered_map<MachineId, std::uint64_t> sent_;  // this and the next only for wrap()
  std::vector<std::byte> outgoing_;
};

}  // namespace tidelock::engine
