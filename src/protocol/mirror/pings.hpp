// A commit needs every holder, so a host and its other holders ping each other. One that is *late*
// with its answer is left out of the next placement, long before it counts as silent. A mistake
// costs a view and a copy, and makes this machine more patient with that one.
#pragma once

#include <map>
#include <optional>

#include "protocol/mirror/choice.hpp"
#include "protocol/mirror/notes.hpp"

namespace tidelock::protocol::mirror {

class Pings {
 public:
  Pings(Post& post, Choice& machines, const Time& now)
      : post_(post), machines_(machines), now_(now) {}

  // For the next tick, and until the one after it.
  void watch(MachineId machine);
  // These two return whether a machine has become late, or is no longer.
  bool tick();
  bool receive(MachineId from, Note note);

 private:
  struct Peer {
    bool is_wanted = false;
    // When the last ping that it has answered was sent, or its watch began. None unless watched.
    std::optional<Time> known_at;
    std::optional<Time> asked_at;  // and there is no answer yet
    std::optional<Time> best;      // round trips
    Time worst{};                  // lately
  };

  Post& post_;
  Choice& machines_;
  const Time& now_;
  std::map<MachineId, Peer> peers_;
};

}  // namespace tidelock::protocol::mirror
